package org.peerquery.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.lang.ref.Reference;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SSLSessionContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.security.CertificateChains;
import org.peerquery.security.Identity;

final class RenewableTlsContextTest {
  @Test
  void chainThatIsCutAfterItsFirstCertificateReplacesNoCompleteOne(@TempDir Path directory)
      throws Exception {
    Path chainFile = directory.resolve("chain.pem");
    Path keyFile = directory.resolve("key.pem");
    List<Identity> chain = CertificateChains.createChain();
    Identity leaf = chain.getFirst();

    String intermediate = chain.getLast().formatCertificate();
    leaf.saveFile(keyFile);
    Files.writeString(chainFile, leaf.formatCertificate() + intermediate);
    SslContext context =
        new RenewableTlsContext(chainFile, keyFile, () -> SslContextBuilder.forClient().build());
    SSLSessionContext initial = context.sessionContext();

    Files.writeString(chainFile, leaf.formatCertificate());
    for (int attempt = 0; attempt < 3; attempt++) {
      Thread.sleep(RenewableTlsContext.CHECK_INTERVAL_MILLIS);
      assertThat(context.sessionContext()).isSameAs(initial);
    }

    Files.writeString(chainFile, leaf.formatCertificate() + intermediate);
    waitUntil("the complete chain is in use", () -> !context.sessionContext().equals(initial));
  }

  @Test
  void linkToAnInaccessibleCertificateIsLogged(@TempDir Path directory) throws Exception {
    // A missing target stands for a denied one, since permissions do not restrict root.
    Path chainFile =
        Files.createSymbolicLink(
            directory.resolve("chain.pem"), directory.resolve("live/chain.pem"));
    SslContext generated = SslContextBuilder.forClient().build();
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    PrintStream standardError = System.err;
    System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
    try {
      assertThat(
              new RenewableTlsContext(chainFile, directory.resolve("key.pem"), () -> generated)
                  .sessionContext())
          .isSameAs(generated.sessionContext());
    } finally {
      System.setErr(standardError);
    }

    assertThat(log.toString(StandardCharsets.UTF_8))
        .contains(chainFile + " is missing or inaccessible");
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void stalledReadOfTheCertificateDoesNotBlockAConnection(@TempDir Path directory)
      throws Exception {
    Path chainFile = directory.resolve("chain.pem");
    SslContext generated = SslContextBuilder.forClient().build();
    SslContext context =
        new RenewableTlsContext(chainFile, directory.resolve("key.pem"), () -> generated);
    // Reading a named pipe blocks until it has a writer.
    assertThat(new ProcessBuilder("mkfifo", chainFile.toString()).start().waitFor()).isZero();
    assertThat(context.cipherSuites()).isEqualTo(generated.cipherSuites());
    Files.write(chainFile, new byte[0]);
  }

  @Test
  @ExpectedToFail("only a connection starts a reload, and it waits at most 50 ms for the result")
  void renewedCertificateIsLoadedBeforeTheNextConnection(@TempDir Path directory) throws Exception {
    Path chainFile = directory.resolve("chain.pem");
    Path keyFile = directory.resolve("key.pem");
    SslContext context =
        new RenewableTlsContext(chainFile, keyFile, () -> SslContextBuilder.forClient().build());
    Identity renewed = Identity.generateIdentity("renewed");
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    PrintStream standardError = System.err;
    System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
    try {
      renewed.saveFile(keyFile);
      Files.writeString(chainFile, renewed.formatCertificate());
      Thread.sleep(3 * RenewableTlsContext.CHECK_INTERVAL_MILLIS);
    } finally {
      System.setErr(standardError);
      Reference.reachabilityFence(context);
    }

    // Any call of context would start the reload, so only the log shows an earlier one.
    assertThat(log.toString(StandardCharsets.UTF_8))
        .contains("New connections use the certificate in " + chainFile);
  }

  @Test
  @ExpectedToFail("the constructor throws for a key that does not belong to the certificate")
  void startBetweenTheRenewalsOfKeyAndChainSucceeds(@TempDir Path directory) throws Exception {
    Path chainFile =
        Files.writeString(
            directory.resolve("chain.pem"), Identity.generateIdentity("old").formatCertificate());
    Path keyFile = directory.resolve("key.pem");
    Identity.generateIdentity("renewed").saveFile(keyFile);
    SslContext generated = SslContextBuilder.forClient().build();

    assertThat(new RenewableTlsContext(chainFile, keyFile, () -> generated).sessionContext())
        .isSameAs(generated.sessionContext());
  }
}
