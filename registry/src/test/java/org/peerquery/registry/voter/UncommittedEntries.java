package org.peerquery.registry.voter;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.peerquery.registry.protocol.LogPosition;
import org.peerquery.registry.state.Change;
import org.peerquery.registry.state.RegistryState;

/** Writes the log of a leader whose last entries reached no other voter. */
public final class UncommittedEntries {
  private UncommittedEntries() {}

  /** Appends {@code versionCount} entries in the term of the log's last entry. */
  public static void appendVersions(Path stateDirectory, int versionCount) throws IOException {
    try (LogStore store = new LogStore(stateDirectory)) {
      LogImage image = store.getImage();
      for (int index = 0; index < versionCount; index++) {
        RegistryState state = image.computeState(Long.MAX_VALUE);
        RegistryState next =
            state.appendVersion("a", 0, index, List.of(new Change.RequestRecord(null, "")));
        image = appendEntry(image, state, next);
      }
      store.replaceImage(image);
    }
  }

  static LogImage appendEntry(LogImage image, RegistryState state, RegistryState next) {
    LogPosition last = image.getLastPosition();
    return image.applyRecord(
        new LogRecord.Entry(
            LogCodec.MODELS
                .createLogEntryBuilder()
                .setTerm(last.term())
                .setIndex(last.index() + 1)
                .setOperation(ChangeValidator.createEntry(state, next))
                .build()));
  }
}
