package org.peerquery.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertPathValidator;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.model.PeerQueryException;

class IdentityTest {
  @TempDir Path directory;

  @Test
  void identityIsStoredPrivatelyAndSurvivesARestart() throws IOException {
    Path file = directory.resolve("state/identity.pem");
    Identity identity = Identity.loadOrGenerate(file, "bonn_2");
    assertThat(identity.getName()).isEqualTo("bonn_2");
    assertThat(Files.getPosixFilePermissions(file))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    assertThat(Identity.loadOrGenerate(file, "bonn_2").getFingerprint())
        .isEqualTo(identity.getFingerprint())
        .isNotEqualTo(Identity.generateIdentity("bonn_2").getFingerprint());
    assertThatThrownBy(() -> Identity.loadOrGenerate(file, "jena"))
        .hasMessageContaining("key of peer bonn_2");
  }

  @Test
  void damagedFileIsNamedAndKept() throws IOException {
    Path file = directory.resolve("identity.pem");
    Identity.generateIdentity("bonn").saveFile(file);
    String text = Files.readString(file);
    for (int length = 0; length < text.length() - 1; length += 37) {
      Files.writeString(file, text.substring(0, length));
      assertThatThrownBy(() -> Identity.loadOrGenerate(file, "bonn"))
          .isInstanceOf(PeerQueryException.class)
          .hasMessageContaining(file.toString());
      assertThat(file).hasSize(length);
    }
  }

  @Test
  void serverCertificateIsTrustedOnlyUnderItsOwnAuthority() throws Exception {
    CertificateAuthority authority = new CertificateAuthority();
    X509Certificate certificate =
        authority.issueServerIdentity("bonn", List.of("node0", "127.0.0.1")).getCertificate();
    assertThat(certificate.getSubjectAlternativeNames())
        .containsExactly(List.of(2, "node0"), List.of(7, "127.0.0.1"));
    validateCertificate(certificate, authority);
    assertThatThrownBy(() -> validateCertificate(certificate, new CertificateAuthority()))
        .isInstanceOf(CertPathValidatorException.class);
  }

  @Test
  void tokenMatchesOnlyItself() {
    String token = Secrets.generateToken();
    assertThat(Secrets.matchesToken(token, token)).isTrue();
    assertThat(List.of("", token.substring(1), token + "0", Secrets.generateToken()))
        .noneMatch(other -> Secrets.matchesToken(token, other));
  }

  private void validateCertificate(X509Certificate certificate, CertificateAuthority authority)
      throws Exception {
    Path caFile = directory.resolve("ca.pem");
    authority.writeCertificate(caFile);
    CertificateFactory factory = CertificateFactory.getInstance("X.509");
    try (InputStream input = Files.newInputStream(caFile)) {
      PKIXParameters parameters =
          new PKIXParameters(
              Set.of(new TrustAnchor((X509Certificate) factory.generateCertificate(input), null)));
      parameters.setRevocationEnabled(false);
      CertPathValidator.getInstance("PKIX")
          .validate(factory.generateCertPath(List.of(certificate)), parameters);
    }
  }
}
