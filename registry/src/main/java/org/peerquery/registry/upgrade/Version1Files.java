package org.peerquery.registry.upgrade;

import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.util.List;
import org.peerquery.registry.state.RecordFile;
import org.peerquery.wire.Messages;

/**
 * Returns the records of a file in the current format, converting those of format version 1.
 *
 * <p>The conversion happens in memory. A version 1 file is never appended to, and stays unchanged
 * until its owner replaces it atomically, so a crash leaves a whole file of one of the versions.
 */
public final class Version1Files {
  private Version1Files() {}

  private interface RecordConverter {
    MessageLite convertRecord(Version1Reader reader) throws IOException;
  }

  public static List<byte[]> upgradeLog(RecordFile file) {
    return upgradeRecords(file, Version1Reader::readLogRecord);
  }

  public static List<byte[]> upgradeDirectory(RecordFile file) {
    return upgradeRecords(file, Version1Reader::readDirectory);
  }

  public static List<byte[]> upgradeInvitation(RecordFile file) {
    return upgradeRecords(file, Version1Reader::readInvitation);
  }

  private static List<byte[]> upgradeRecords(RecordFile file, RecordConverter converter) {
    if (file.hasCurrentFormat()) {
      return file.records();
    }
    return Messages.convertAll(
        file.records(),
        payload -> {
          try {
            return converter.convertRecord(new Version1Reader(payload)).toByteArray();
          } catch (IOException e) {
            throw Messages.createError("invalid record of format version 1: " + e.getMessage());
          }
        });
  }
}
