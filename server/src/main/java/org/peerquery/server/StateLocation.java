package org.peerquery.server;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.TextFiles;
import org.peerquery.security.Secrets;
import org.peerquery.transport.Address;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a copy of a state directory from the original. The file {@code location} has three lines:
 * the machine, the path and the inode of the directory when it was written or a peer last started
 * in it.
 */
public record StateLocation(StateDirectory state) {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateLocation.class);
  private static final int MACHINE_INDEX = 0;
  private static final int PATH_INDEX = 1;
  private static final int INODE_INDEX = 2;

  /**
   * Throws unless the directory is new, was renamed, or is at its path on its machine, as after a
   * restore.
   */
  public void checkNotCopied() throws IOException {
    if (!Files.exists(getFile())) {
      return;
    }
    List<String> saved = Files.readAllLines(getFile(), StandardCharsets.ISO_8859_1);
    List<String> current = describeLocation();
    if (saved.size() != current.size()) {
      throw createCopyError(getFile() + " is damaged");
    }
    if (!saved.get(MACHINE_INDEX).equals(current.get(MACHINE_INDEX))
        || !(saved.get(PATH_INDEX).equals(current.get(PATH_INDEX))
            || saved.get(INODE_INDEX).equals(current.get(INODE_INDEX)))) {
      throw createCopyError(
          "the peer last ran in " + saved.get(PATH_INDEX) + " on " + saved.get(MACHINE_INDEX));
    }
  }

  /**
   * Throws if {@code address} is not the one that the peer last had in this directory, as on a
   * clone of its machine, until the operator deletes {@code location}. A directory of release 0.2.0
   * has recorded none, so the registry's {@code savedAddress} counts instead.
   */
  public void checkAddress(Address savedAddress, Address address) throws IOException {
    boolean hasMarker = Files.exists(getMarkerFile());
    String recorded = hasMarker ? TextFiles.readText(getMarkerFile()).strip() : "";
    String lastAddress = recorded.isEmpty() ? savedAddress.toString() : recorded;
    if (lastAddress.equals(address.toString()) || (hasMarker && !Files.exists(getFile()))) {
      return;
    }
    if (!Files.exists(getFile())) {
      Secrets.writeSecretFile(
          getFile(), "the address " + savedAddress + "\nan unknown directory\nnone\n");
    }
    if (!hasMarker) {
      Secrets.writeSecretFile(getMarkerFile(), "");
    }
    throw createCopyError("its address has changed from " + lastAddress + " to " + address);
  }

  /** Call it before {@link #saveLocation}. A failure is only logged. */
  public void saveAddress(Address address) {
    try {
      Secrets.writeSecretFile(getMarkerFile(), address + "\n");
    } catch (IOException e) {
      LOGGER.warn("Cannot write {}: {}", getMarkerFile(), e.toString());
    }
  }

  /** A failure is only logged, since a peer starts on a full disk too. */
  public void saveLocation() {
    try {
      if (!Files.exists(getMarkerFile())) {
        Secrets.writeSecretFile(getMarkerFile(), "");
      }
      Secrets.writeSecretFile(getFile(), String.join("\n", describeLocation()) + "\n");
    } catch (IOException e) {
      LOGGER.warn("Cannot write {}: {}", getFile(), e.toString());
    }
  }

  private PeerQueryException createCopyError(String cause) {
    return new PeerQueryException(
        ErrorCode.INVALID_CONFIGURATION,
        "%s may be a copy of a member's state directory: %s. If it is the member, as after a move or an intended change of address, make sure that the original never runs again, and delete %s. Otherwise join under another name with a new --state directory"
            .formatted(state.path(), cause, getFile()));
  }

  private Path getFile() {
    return state.path().resolve("location");
  }

  /**
   * Holds the last address, and tells a {@code location} that the operator has deleted from one
   * that was never written.
   */
  private Path getMarkerFile() {
    return state.path().resolve("location.written");
  }

  private List<String> describeLocation() throws IOException {
    Path path = state.path().toRealPath();
    return List.of(
        "host '%s' with machine id '%s'"
            .formatted(
                readSystemValue("/proc/sys/kernel/hostname"), readSystemValue("/etc/machine-id")),
        path.toUri().getRawPath(),
        String.valueOf(Files.readAttributes(path, BasicFileAttributes.class).fileKey()));
  }

  /**
   * Returns an empty text if the system has no such file, as many containers have no machine id.
   */
  private static String readSystemValue(String file) throws IOException {
    return Files.isReadable(Path.of(file)) ? Files.readString(Path.of(file)).strip() : "";
  }
}
