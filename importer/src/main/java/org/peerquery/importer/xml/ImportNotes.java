package org.peerquery.importer.xml;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Counts what an import omitted or changed, and keeps the first example of each kind. */
public final class ImportNotes {
  private static final int MAX_EXAMPLE_LENGTH = 200;

  private final List<String> messages = new ArrayList<>();
  private final Map<String, Long> countsByKind = new LinkedHashMap<>();
  private final Map<String, String> examplesByKind = new LinkedHashMap<>();
  private long withdrawalCount;

  /** {@code kind} is a plural noun phrase from a fixed set. */
  public void addNote(String kind, String example) {
    if (countsByKind.merge(kind, 1L, Long::sum) == 1) {
      examplesByKind.put(
          kind,
          example.length() > MAX_EXAMPLE_LENGTH
              ? example.substring(0, MAX_EXAMPLE_LENGTH) + "..."
              : example);
    }
  }

  /** Notes what the source itself marks as not public. */
  public void addWithdrawal(String kind, String example) {
    withdrawalCount++;
    addNote(kind, example);
  }

  public long getWithdrawalCount() {
    return withdrawalCount;
  }

  /** Adds a note that has its count already. */
  public void addMessage(String message) {
    messages.add(message);
  }

  public List<String> listNotes() {
    List<String> notes = new ArrayList<>(messages);
    countsByKind.forEach(
        (kind, count) ->
            notes.add("%s: %d, such as %s".formatted(kind, count, examplesByKind.get(kind))));
    return notes;
  }
}
