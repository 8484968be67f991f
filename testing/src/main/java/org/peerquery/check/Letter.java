package org.peerquery.check;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One stored row of a {@link CheckNetwork}. It never changes between its insert and its delete.
 *
 * @param shelfmark unique in the network, and starts with {@code peer} and a hyphen
 * @param replyTo the shelfmark of a letter with the same sender, which may not exist
 */
record Letter(String peer, String shelfmark, String sender, long year, String replyTo) {
  /** The columns that an insert sets to a fixed value. */
  static final List<String> STORED_COLUMNS =
      List.of("shelfmark", "sender", "year", "reply_to", "stamp");

  static String getOwner(String shelfmark) {
    return shelfmark.replaceFirst("-.*", "");
  }

  Letter withReplyTo(String otherShelfmark) {
    return new Letter(peer, shelfmark, sender, year, otherShelfmark);
  }

  Bundle getBundle() {
    return new Bundle(peer, (int) (year % 2));
  }

  @Nullable Object getCell(String column) {
    return switch (column) {
      case "shelfmark" -> shelfmark;
      case "sender" -> sender;
      case "year" -> year;
      case "reply_to" -> replyTo;
      case "bundle_code" -> getBundle().getCode();
      case "stamp" -> "stored";
      case "revision" -> null;
      case "note", "renamed_note", "no_revision" -> "none";
      default -> throw new IllegalArgumentException("table letter has no column '" + column + "'");
    };
  }
}
