package org.peerquery.cluster;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.peerquery.security.Secrets;
import org.sqlite.util.OSInfo;

/**
 * The files that all peers of one installation map into memory: the native libraries and the JVM's
 * ahead-of-time caches. Without them, each JVM extracts and parses private copies.
 */
public final class RuntimeCache {
  /** Set by {@code bin/peerquery}, which also passes {@code cli.aot} from here to its own JVM. */
  private static final String DIRECTORY_PROPERTY = "peerquery.cache";

  private final Path directory;
  private final boolean isShared;
  private final String buildId = computeBuildId();

  /**
   * Uses the installation's directory, or {@code fallbackDirectory} when run without the launcher.
   */
  public RuntimeCache(Path fallbackDirectory) {
    String configured = System.getProperty(DIRECTORY_PROPERTY);
    isShared = configured != null;
    directory = (configured == null ? fallbackDirectory : Path.of(configured)).toAbsolutePath();
  }

  /** Returns this process's class path without the test tooling, which no peer may load. */
  static String getClassPath() {
    return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
        .filter(entry -> !entry.endsWith("peerquery-testing.jar"))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }

  Path getDirectory() {
    return directory;
  }

  /** Returns whether ahead-of-time caches could be used here and have not been created. */
  boolean needsTraining() {
    return isShared && !Files.exists(getAotFile(JvmProfile.ORDINARY.getCacheName()));
  }

  Path getAotFile(String cacheName) {
    return directory.resolve(buildId).resolve(cacheName + ".aot");
  }

  /** Maps the cache at its preferred address, because relocation would make its pages private. */
  List<String> listAotOptions(JvmProfile profile) {
    Path file = getAotFile(profile.getCacheName());
    return Files.exists(file)
        ? List.of("-XX:AOTCache=" + file, "-XX:ArchiveRelocationMode=0")
        : List.of();
  }

  /** Extracts the native libraries if necessary, and returns the options that load them. */
  List<String> prepareNativeLibraries() throws IOException {
    Path libraryDirectory = Files.createDirectories(directory.resolve(buildId).resolve("native"));
    String architecture =
        System.getProperty("os.arch").replace("amd64", "x86_64").replace("aarch64", "aarch_64");
    List<String> resources = new ArrayList<>();
    if (!Files.exists(libraryDirectory.resolve(System.mapLibraryName("sqlitejdbc")))) {
      resources.add("/META-INF/native/libnetty_transport_native_epoll_" + architecture + ".so");
      resources.add("/META-INF/native/libnetty_tcnative_linux_" + architecture + ".so");
      resources.add(
          "/org/sqlite/native/"
              + OSInfo.getNativeLibFolderPathForCurrentOS()
              + "/"
              + System.mapLibraryName("sqlitejdbc"));
    }
    for (String resource : resources) {
      try (InputStream input = RuntimeCache.class.getResourceAsStream(resource)) {
        if (input != null) {
          Path temporaryFile = Files.createTempFile(libraryDirectory, "library", ".tmp");
          Files.write(temporaryFile, input.readAllBytes(), StandardOpenOption.SYNC);
          Files.move(
              temporaryFile,
              libraryDirectory.resolve(Path.of(resource).getFileName()),
              StandardCopyOption.ATOMIC_MOVE);
        }
      }
    }
    return List.of(
        "-Djava.library.path=" + libraryDirectory, "-Dorg.sqlite.lib.path=" + libraryDirectory);
  }

  /** Digests all that the JVM compares before it accepts an ahead-of-time cache. */
  private static String computeBuildId() {
    StringBuilder description =
        new StringBuilder(System.getProperty("java.home")).append(Runtime.version());
    for (String entry : getClassPath().split(File.pathSeparator, -1)) {
      File file = new File(entry);
      description.append(entry).append(file.length()).append(file.lastModified());
    }
    return "build-"
        + Secrets.computeDigest(description.toString().getBytes(StandardCharsets.UTF_8))
            .substring(0, 12);
  }
}
