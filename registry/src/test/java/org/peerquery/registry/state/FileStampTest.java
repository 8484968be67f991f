package org.peerquery.registry.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.registry.protocol.Tasks;

class FileStampTest {
  /** Exceeds the resolution of a file's times. */
  private static final long CLOCK_TICK_MILLIS = 30;

  @TempDir Path root;

  @BeforeEach
  void createFile() throws IOException {
    Files.createDirectory(root.resolve("state"));
    writeFile("first");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "chmod -R go-rwx state",
        "chown -R $(id -u) state",
        "cp -al state backup",
        "cp -al state backup && rm -r backup",
        "mv state moved && mv moved state"
      })
  void changeOfMetadataIsNoRestore(String command) throws Exception {
    assumeTrue(
        !Files.getAttribute(root.resolve("state"), "creationTime")
            .equals(Files.getLastModifiedTime(root.resolve("state"))),
        "the file system records no creation times");

    runCommand(command);

    assertThat(createStamp().isFileRestored()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "cp -a, rm -r state && cp -a backup state",
    "cp -a, rm -r state && mv backup state",
    "cp -a, rm state/* && cp -a backup/. state",
    "cp -a, cp -a backup/. state",
    "cp -a, cp -r backup/. state",
    "cp -a, cp -a backup/file state",
    "cp -al, rm -r state && mv backup state",
    "cp -al, rm -r state && cp -al backup state"
  })
  void restoreIsDetectedUntilTheNextStamp(String backupCommand, String restoreCommand)
      throws Exception {
    runCommand(backupCommand + " state backup");
    writeFile("second");

    runCommand(restoreCommand);

    assertThat(createStamp().isFileRestored()).isTrue();
    createStamp().saveStamp();
    assertThat(createStamp().isFileRestored()).isFalse();
  }

  @Test
  void writeThatEndsBeforeItsStampIsNoRestore() throws IOException {
    Files.createDirectories(root.resolve("state/file.stamp.tmp/entry"));

    assertThatThrownBy(() -> writeFile("second")).isInstanceOf(IOException.class);

    assertThat(createStamp().isFileRestored()).isFalse();
  }

  private FileStamp createStamp() {
    return new FileStamp(root.resolve("state/file"));
  }

  private void writeFile(String content) throws IOException {
    Tasks.sleepMillis(CLOCK_TICK_MILLIS);
    createStamp().replaceFile(target -> Files.writeString(target, content));
  }

  private void runCommand(String command) throws Exception {
    Tasks.sleepMillis(CLOCK_TICK_MILLIS);
    Process process = new ProcessBuilder("sh", "-c", command).directory(root.toFile()).start();
    assertThat(process.waitFor()).as(command).isZero();
  }
}
