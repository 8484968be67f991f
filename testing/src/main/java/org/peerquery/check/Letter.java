package org.peerquery.check;

/**
 * One stored row of a {@link CheckNetwork}. It never changes between its insert and its delete.
 *
 * @param shelfmark unique in the network, and starts with {@code peer} and a hyphen
 * @param replyTo the shelfmark of a letter with the same sender, which may not exist
 */
record Letter(String peer, String shelfmark, String sender, long year, String replyTo) {
  static String getOwner(String shelfmark) {
    return shelfmark.replaceFirst("-.*", "");
  }

  Letter withReplyTo(String otherShelfmark) {
    return new Letter(peer, shelfmark, sender, year, otherShelfmark);
  }

  Object getCell(String column) {
    return switch (column) {
      case "shelfmark" -> shelfmark;
      case "sender" -> sender;
      case "year" -> year;
      case "reply_to" -> replyTo;
      case "stamp" -> "stored";
      case "note", "renamed_note" -> "none";
      default -> throw new IllegalArgumentException("table letter has no column '" + column + "'");
    };
  }
}
