package org.peerquery.bench;

import java.util.Objects;

/** One line of an edit file: a new text for a mapping, which must change no answer. */
public record EditLine(String mapping, String sql) {
  public static final String FILE_NAME = "edits.jsonl";

  public EditLine {
    Objects.requireNonNull(mapping, "the field mapping is missing");
    Objects.requireNonNull(sql, "the field sql is missing");
  }
}
