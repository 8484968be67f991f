package org.peerquery.server;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateLocationTest {
  @TempDir Path directory;

  @Test
  void acceptsRenameAndRestoreButNoCopy() throws IOException {
    Path original = Files.createDirectory(directory.resolve("original"));
    StateLocation location = new StateLocation(new StateDirectory(original));
    location.saveLocation();
    String content = Files.readString(original.resolve("location"));

    Path copy = Files.createDirectory(directory.resolve("copy"));
    Files.writeString(copy.resolve("location"), content);
    assertThatThrownBy(new StateLocation(new StateDirectory(copy))::checkNotCopied)
        .hasMessageContaining("last ran in " + original.toRealPath());

    Path renamed = Files.move(original, directory.resolve("renamed"));
    assertThatCode(new StateLocation(new StateDirectory(renamed))::checkNotCopied)
        .doesNotThrowAnyException();

    Files.writeString(Files.createDirectory(original).resolve("location"), content);
    assertThatCode(location::checkNotCopied).doesNotThrowAnyException();

    Files.writeString(
        original.resolve("location"), content.replaceFirst("host '", "host 'production-"));
    assertThatThrownBy(location::checkNotCopied).hasMessageContaining("on host 'production-");
  }
}
