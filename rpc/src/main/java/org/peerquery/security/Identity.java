package org.peerquery.security;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/**
 * A private key and its certificate, stored together in one PEM file of mode 600.
 *
 * <p>A member's certificate is self-signed. Other members trust it because the registry pins the
 * fingerprint of its public key. Loading one needs only the JDK.
 */
public final class Identity {
  private static final String KEY_LABEL = "PRIVATE KEY";
  private static final String CERTIFICATE_LABEL = "CERTIFICATE";
  private static final String NAME_PREFIX = "CN=";

  private final PrivateKey privateKey;
  private final X509Certificate certificate;
  private final String name;
  private final String fingerprint;

  Identity(PrivateKey privateKey, X509Certificate certificate) {
    this.privateKey = privateKey;
    this.certificate = certificate;
    this.name = extractName(certificate);
    this.fingerprint = computeFingerprint(certificate);
  }

  /** Generates a new key for the member {@code name}. */
  public static Identity generateIdentity(String name) {
    return Certificates.createMemberIdentity(name);
  }

  /** Loads {@code file}, or generates an identity and saves it there if the file does not exist. */
  public static Identity loadOrGenerate(Path file, String name) throws IOException {
    if (!Files.exists(file)) {
      generateIdentity(name).saveFile(file);
    }
    Identity identity = loadFile(file);
    if (!identity.getName().equals(name)) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          file
              + " holds the key of peer "
              + identity.getName()
              + ", not of "
              + name
              + "; give each peer its own state directory");
    }
    return identity;
  }

  public static Identity loadFile(Path file) throws IOException {
    String text = Files.readString(file, StandardCharsets.ISO_8859_1);
    try {
      return new Identity(
          KeyFactory.getInstance("EC")
              .generatePrivate(new PKCS8EncodedKeySpec(decodePem(text, KEY_LABEL))),
          (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(
                      new ByteArrayInputStream(decodePem(text, CERTIFICATE_LABEL))));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          file
              + " is not an EC private key with its certificate in PEM format ("
              + e.getMessage()
              + "); restore it from a backup",
          e);
    }
  }

  /** Returns the member name that {@code certificate} claims. */
  public static String extractName(X509Certificate certificate) {
    String subject = certificate.getSubjectX500Principal().getName();
    return subject.startsWith(NAME_PREFIX) ? subject.substring(NAME_PREFIX.length()) : subject;
  }

  public static String computeFingerprint(X509Certificate certificate) {
    return Secrets.computeDigest(certificate.getPublicKey().getEncoded());
  }

  public void saveFile(Path file) throws IOException {
    Secrets.writeSecretFile(
        file, encodePem(KEY_LABEL, privateKey.getEncoded()) + formatCertificate());
  }

  public String getName() {
    return name;
  }

  public String getFingerprint() {
    return fingerprint;
  }

  public PrivateKey getPrivateKey() {
    return privateKey;
  }

  public X509Certificate getCertificate() {
    return certificate;
  }

  /** Returns the certificate in PEM format. It is not a secret. */
  public String formatCertificate() {
    try {
      return encodePem(CERTIFICATE_LABEL, certificate.getEncoded());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("a parsed certificate has an encoding", e);
    }
  }

  private static String encodePem(String label, byte[] bytes) {
    return "-----BEGIN "
        + label
        + "-----\n"
        + Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(bytes)
        + "\n-----END "
        + label
        + "-----\n";
  }

  private static byte[] decodePem(String text, String label) {
    String header = "-----BEGIN " + label + "-----";
    int start = text.indexOf(header);
    int end = text.indexOf("-----END " + label + "-----");
    if (start < 0 || end < start) {
      throw new IllegalArgumentException("no " + label + " block");
    }
    return Base64.getMimeDecoder().decode(text.substring(start + header.length(), end));
  }
}
