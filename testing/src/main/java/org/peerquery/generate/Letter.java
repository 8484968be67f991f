package org.peerquery.generate;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Row;

/**
 * One stored letter with one of its senders, in canonical spelling and with dates as ISO text.
 *
 * <p>A letter with two senders is two instances that differ only in the sender. No generated query
 * can tell that from two letters.
 */
final class Letter {
  private final int peer;
  private final int sender;
  private final int recipient;
  private final @Nullable Object[] values;
  private @Nullable Letter withSecondSender;

  /** {@code values} has an element for each of {@link Field#LETTER_FIELDS}. */
  Letter(int peer, int sender, int recipient, @Nullable Object[] values) {
    this.peer = peer;
    this.sender = sender;
    this.recipient = recipient;
    this.values = values;
  }

  int getPeer() {
    return peer;
  }

  int getSender() {
    return sender;
  }

  int getPerson(Field role) {
    return role == Field.SENDER ? sender : recipient;
  }

  @Nullable Object getValue(Field field) {
    return values[field.getIndex()];
  }

  /** Returns the bits of the fields that are not NULL. */
  int getKnownFields() {
    int mask = 0;
    for (int index = 0; index < values.length; index++) {
      mask |= values[index] == null ? 0 : 1 << index;
    }
    return mask;
  }

  void addSecondSender(int person, String name, @Nullable String identifier) {
    @Nullable Object[] copy = values.clone();
    copy[Field.SENDER.getIndex()] = name;
    copy[Field.SENDER_IDENTIFIER.getIndex()] = identifier;
    withSecondSender = new Letter(peer, person, recipient, copy);
  }

  /** Returns an instance for each sender. */
  List<Letter> listBySender() {
    return withSecondSender == null ? List.of(this) : List.of(this, withSecondSender);
  }

  Row projectFields(List<Field> fields) {
    return new Row(fields.stream().<@Nullable Object>map(this::getValue).toArray());
  }
}
