package org.peerquery.registry.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.peerquery.proto.RegistryProto;
import org.peerquery.registry.state.DurableFiles;
import org.peerquery.registry.state.RecordFile;

/**
 * The leader's signed acknowledgement of this member's join. A voter with a disk from before the
 * join refuses the member's key, and believes only its own signature.
 */
record JoinReceiptFile(Path stateDirectory) {
  void saveReceipt(RegistryProto.JoinReceipt receipt) {
    try {
      DurableFiles.replaceFile(
          resolveFile(), RecordFile.encodeFile(List.of(receipt.toByteArray())));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the encoded receipt, or none for a founding member or a join through release 0.2.0. */
  List<byte[]> readReceipts() {
    try {
      return RecordFile.readRecords(resolveFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path resolveFile() {
    return DurableFiles.resolveRegistryDirectory(stateDirectory).resolve("join-receipt");
  }
}
