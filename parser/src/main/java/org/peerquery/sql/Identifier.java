package org.peerquery.sql;

import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.peerquery.model.Values;

/** A name in SQL text. An unquoted name ignores letter case. */
record Identifier(String text, boolean quoted) {

  /** Reads a token image, with or without double quotes. */
  static Identifier parseIdentifier(String image) {
    boolean quoted = image.startsWith("\"");
    return new Identifier(
        quoted ? SqlStatement.unquoteToken(image) : Values.normalizeText(image), quoted);
  }

  boolean matchesName(String name) {
    // The lexer allows no line break in a quoted name, so a space stands for one.
    String normalized = Values.normalizeText(name).replace('\r', ' ').replace('\n', ' ');
    return quoted ? text.equals(normalized) : text.equalsIgnoreCase(normalized);
  }

  /** Returns the index of the candidate with this name, or -1. An exact spelling wins. */
  <T> int findIndex(List<T> candidates, Function<T, String> getName) {
    int matchIndex = -1;
    for (int index = 0; index < candidates.size(); index++) {
      String name = getName.apply(candidates.get(index));
      if (text.equals(name)) {
        return index;
      }
      if (matchIndex < 0 && matchesName(name)) {
        matchIndex = index;
      }
    }
    return matchIndex;
  }

  String toPeerName() {
    return quoted ? text : text.toLowerCase(Locale.ROOT);
  }
}
