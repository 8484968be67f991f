package org.peerquery.registry.voter;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import org.peerquery.registry.state.DurableFiles;
import org.peerquery.registry.state.RecordFile;

/** Binds a voter's join receipts to its network, since its key can found or join another. */
public record ReceiptSaltFile(Path stateDirectory) {
  private static final int SALT_BYTES = 16;

  public void createSalt() throws IOException {
    byte[] salt = new byte[SALT_BYTES];
    new SecureRandom().nextBytes(salt);
    DurableFiles.replaceFile(resolveFile(), RecordFile.encodeFile(List.of(salt)));
  }

  /** Returns an empty salt for a voter that joined or founded its network with release 0.2.0. */
  ByteString readSalt() throws IOException {
    return RecordFile.readRecords(resolveFile()).stream()
        .map(ByteString::copyFrom)
        .findFirst()
        .orElse(ByteString.EMPTY);
  }

  private Path resolveFile() {
    return DurableFiles.resolveRegistryDirectory(stateDirectory).resolve("receipt-salt");
  }
}
