package org.peerquery.generate;

import java.util.Collection;
import java.util.List;
import java.util.Locale;

/** An attribute of a letter or of its sender, independent of any layout. */
public enum Field {
  SHELFMARK,
  INSTITUTION,
  SENDER,
  /** The authority number of the sender, stored in the same row as the name. */
  SENDER_IDENTIFIER,
  TITLE,
  DATE,
  RECIPIENT,
  RECIPIENT_IDENTIFIER,
  PLACE,
  KIND,
  LANGUAGE,
  /** Stored in the biography table of one peer, and found by {@link #SENDER_IDENTIFIER}. */
  BIOGRAPHY,
  BIRTH_YEAR,
  BIRTHPLACE;

  static final List<Field> ALL_FIELDS = List.of(values());
  static final List<Field> BIOGRAPHICAL_FIELDS = List.of(BIOGRAPHY, BIRTH_YEAR, BIRTHPLACE);
  static final List<Field> LETTER_FIELDS = ALL_FIELDS.subList(0, BIOGRAPHY.getIndex());

  /** Returns the bit set of {@code fields}. */
  static int createMask(Collection<Field> fields) {
    int mask = 0;
    for (Field field : fields) {
      mask |= field.getBit();
    }
    return mask;
  }

  static List<Field> listFields(int mask) {
    return ALL_FIELDS.stream().filter(field -> field.isIn(mask)).toList();
  }

  @SuppressWarnings("EnumOrdinal") // The indexes never leave the process.
  int getIndex() {
    return ordinal();
  }

  int getBit() {
    return 1 << getIndex();
  }

  boolean isIn(int mask) {
    return (mask & getBit()) != 0;
  }

  boolean isName() {
    return this == SENDER || this == RECIPIENT;
  }

  boolean isIdentifier() {
    return this == SENDER_IDENTIFIER || this == RECIPIENT_IDENTIFIER;
  }

  boolean isBiographical() {
    return BIOGRAPHICAL_FIELDS.contains(this);
  }

  /** Returns the identifier that belongs to this name. */
  Field getIdentifierField() {
    return this == SENDER ? SENDER_IDENTIFIER : RECIPIENT_IDENTIFIER;
  }

  /** Returns the field whose joins lead to the row that stores this field. */
  Field getJoinField() {
    return this == SENDER_IDENTIFIER ? SENDER : this == RECIPIENT_IDENTIFIER ? RECIPIENT : this;
  }

  /** Returns the bits of the fields that share this join field's row. */
  int getGroupMask() {
    return getBit() | (isName() ? getIdentifierField().getBit() : 0);
  }

  String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
