package org.peerquery.generate;

import java.util.List;
import java.util.Locale;

/** An attribute of a letter or of its sender, independent of any layout. */
public enum Field {
  SHELFMARK,
  INSTITUTION,
  SENDER,
  /** The shared identifier of the sender, stored in the same row as the name. */
  SENDER_IDENTIFIER,
  TITLE,
  DATE,
  RECIPIENT,
  PLACE,
  KIND,
  LANGUAGE,
  /** Stored in the biography table of one peer, and found by {@link #SENDER_IDENTIFIER}. */
  BIOGRAPHY,
  BIRTH_YEAR;

  static final List<Field> LETTER_FIELDS = List.of(values()).subList(0, 10);

  /** The fields that may be NULL in stored rows, and that a mapping may omit. */
  static final List<Field> OPTIONAL_FIELDS = List.of(TITLE, DATE, RECIPIENT, PLACE, KIND, LANGUAGE);

  @SuppressWarnings("EnumOrdinal") // The bits never leave the process.
  int getBit() {
    return 1 << ordinal();
  }

  boolean isOptional() {
    return OPTIONAL_FIELDS.contains(this);
  }

  boolean isBiographical() {
    return this == BIOGRAPHY || this == BIRTH_YEAR;
  }

  /** Returns the field whose joins lead to the row that stores this field. */
  Field getJoinField() {
    return this == SENDER_IDENTIFIER ? SENDER : this;
  }

  String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
