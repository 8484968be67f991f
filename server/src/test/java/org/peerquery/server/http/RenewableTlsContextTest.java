package org.peerquery.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class RenewableTlsContextTest {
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
}
