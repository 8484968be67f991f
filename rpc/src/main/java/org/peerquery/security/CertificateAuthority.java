package org.peerquery.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Signs the HTTPS certificates of one cluster. Its private key is never stored, so nobody can issue
 * a certificate once the process that created it has ended. Thread-safe.
 */
public final class CertificateAuthority {
  private final Identity authority = Certificates.createAuthorityIdentity();

  /** Writes the certificate that HTTPS clients trust. */
  public void writeCertificate(Path caFile) throws IOException {
    Files.writeString(caFile, authority.formatCertificate());
  }

  /** Returns a new key and a certificate for {@code hosts}, which are DNS names or IP addresses. */
  public Identity issueServerIdentity(String name, List<String> hosts) {
    return Certificates.createServerIdentity(name, hosts, authority);
  }
}
