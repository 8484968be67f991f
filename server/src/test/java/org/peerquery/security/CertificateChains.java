package org.peerquery.security;

import java.util.List;

/** Creates certificates as a public certificate authority issues them. */
public final class CertificateChains {
  private CertificateChains() {}

  /** Returns the identities of a server and of its intermediate issuer, without the root. */
  public static List<Identity> createChain() {
    List<String> hosts = List.of("localhost");
    Identity intermediate =
        Certificates.createServerIdentity("issuer", hosts, Certificates.createAuthorityIdentity());
    return List.of(Certificates.createServerIdentity("jena", hosts, intermediate), intermediate);
  }
}
