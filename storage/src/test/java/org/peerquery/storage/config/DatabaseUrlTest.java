package org.peerquery.storage.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.TestPorts;
import org.peerquery.model.PeerQueryException;
import org.peerquery.storage.SqliteFixture;

/** No error or log record repeats the password of a JDBC URL. */
class DatabaseUrlTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "postgresql://HOST/catalog?password=secret%staple",
        "postgresql://HOST?password=secret",
        "postgresql://HOST?password=p@secret",
        "mariadb://HOST?user=reader&pwd=p@secret",
        "postgresql://reader:secret@127.0.0.1/catalog",
        "postgresql://HOST/catalog&password=secret",
        "mariadb://reader:secret@127.0.0.1/catalog",
        "mariadb://reader:secret?x@127.0.0.1/catalog",
        "mariadb://reader:a@secret&b@HOST/catalog",
        "postgresql://HOST/catalog password=secret",
        "mariadb:HOST/catalog?password=secret",
        "mariadb://HOST/catalog?sslMode=disable;password=secret"
      })
  void malformedUrlRevealsNoPassword(String url) throws IOException {
    String peerYaml =
        "tables: all\ndatabase: jdbc:"
            + url.replace("HOST", "127.0.0.1:" + TestPorts.allocatePorts(1));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    StreamHandler handler = new StreamHandler(output, new SimpleFormatter());
    Logger.getLogger("").addHandler(handler);
    try {
      assertThatThrownBy(() -> SqliteFixture.openCatalog(directory, peerYaml))
          .isInstanceOf(PeerQueryException.class)
          .satisfies(
              failure ->
                  failure.printStackTrace(new PrintStream(output, true, StandardCharsets.UTF_8)));
    } finally {
      Logger.getLogger("").removeHandler(handler);
    }
    handler.flush();
    assertThat(output.toString(StandardCharsets.UTF_8)).doesNotContain("secret");
  }
}
