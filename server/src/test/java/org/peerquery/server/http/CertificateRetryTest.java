package org.peerquery.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.List;
import java.util.Properties;
import javax.net.ssl.SSLSessionContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.security.CertificateChains;
import org.peerquery.security.Identity;

final class CertificateRetryTest {
  /** The trust store stands for any cause outside the two files, such as the open-file limit. */
  @Test
  void failedReloadIsRepeatedAlthoughTheFilesAreUnchanged(@TempDir Path directory)
      throws Exception {
    Path chainFile = directory.resolve("chain.pem");
    Path keyFile = directory.resolve("key.pem");
    List<Identity> chain = CertificateChains.createChain();
    String leaf = chain.getFirst().formatCertificate();
    chain.getFirst().saveFile(keyFile);
    Files.writeString(chainFile, leaf + chain.getLast().formatCertificate());
    SslContext context =
        new RenewableTlsContext(chainFile, keyFile, () -> SslContextBuilder.forClient().build());
    SSLSessionContext initial = context.sessionContext();
    Files.writeString(chainFile, leaf);
    for (int attempt = 0; attempt < 3; attempt++) {
      Thread.sleep(RenewableTlsContext.CHECK_INTERVAL_MILLIS);
      assertThat(context.sessionContext()).isSameAs(initial);
    }

    KeyStore roots = KeyStore.getInstance("JKS");
    roots.load(null, null);
    roots.setCertificateEntry("issuer", chain.getLast().getCertificate());
    Path rootsFile = directory.resolve("roots.jks");
    try (OutputStream output = Files.newOutputStream(rootsFile)) {
      roots.store(output, new char[0]);
    }
    Properties original = (Properties) System.getProperties().clone();
    System.setProperty("javax.net.ssl.trustStore", rootsFile.toString());
    try {
      waitUntil("the new chain is in use", () -> !context.sessionContext().equals(initial));
    } finally {
      System.setProperties(original);
    }
  }
}
