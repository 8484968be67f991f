package org.peerquery.security;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.jspecify.annotations.Nullable;

/** Builds X.509 certificates over P-256 keys. Only this class loads Bouncy Castle. */
final class Certificates {
  // The validity period is fixed and wide, so that no handshake depends on a machine's clock.
  private static final Instant NOT_BEFORE = Instant.parse("2000-01-01T00:00:00Z");
  private static final Instant NOT_AFTER = Instant.parse("9999-12-31T23:59:59Z");
  private static final SecureRandom RANDOM = new SecureRandom();

  private Certificates() {}

  static Identity createMemberIdentity(String name) {
    return createIdentity(name, null, builder -> {});
  }

  static Identity createAuthorityIdentity() {
    return createIdentity(
        "peerquery cluster " + Long.toHexString(RANDOM.nextLong()),
        null,
        builder ->
            builder
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
  }

  static Identity createServerIdentity(String name, List<String> hosts, Identity authority) {
    GeneralName[] hostNames =
        hosts.stream()
            .map(
                host ->
                    new GeneralName(
                        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName,
                        host))
            .toArray(GeneralName[]::new);
    return createIdentity(
        name,
        authority,
        builder ->
            builder
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(hostNames))
                .addExtension(
                    Extension.extendedKeyUsage,
                    false,
                    new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth))
                .addExtension(
                    Extension.authorityKeyIdentifier,
                    false,
                    new JcaX509ExtensionUtils()
                        .createAuthorityKeyIdentifier(authority.getCertificate().getPublicKey())));
  }

  private static Identity createIdentity(
      String name, @Nullable Identity issuer, ExtensionWriter extensionWriter) {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
      KeyPair keys = generator.generateKeyPair();
      X500Principal subject = new X500Principal("CN=" + name);
      X509v3CertificateBuilder builder =
          new JcaX509v3CertificateBuilder(
              issuer == null ? subject : issuer.getCertificate().getSubjectX500Principal(),
              new BigInteger(127, RANDOM).setBit(0),
              Date.from(NOT_BEFORE),
              Date.from(NOT_AFTER),
              subject,
              keys.getPublic());
      builder.addExtension(
          Extension.subjectKeyIdentifier,
          false,
          new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
      extensionWriter.addExtensions(builder);
      PrivateKey signingKey = issuer == null ? keys.getPrivate() : issuer.getPrivateKey();
      return new Identity(
          keys.getPrivate(),
          new JcaX509CertificateConverter()
              .getCertificate(
                  builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey))));
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException("cannot create a certificate for " + name, e);
    }
  }

  private interface ExtensionWriter {
    void addExtensions(X509v3CertificateBuilder builder)
        throws GeneralSecurityException, IOException;
  }
}
