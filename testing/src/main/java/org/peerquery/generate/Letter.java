package org.peerquery.generate;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Row;

/** One stored letter in canonical spelling, with dates as ISO text. */
final class Letter {
  private final int peer;
  private final int sender;
  private final int recipient;
  private final Map<Field, @Nullable Object> values = new EnumMap<>(Field.class);

  Letter(int peer, int sender, int recipient) {
    this.peer = peer;
    this.sender = sender;
    this.recipient = recipient;
  }

  int getPeer() {
    return peer;
  }

  int getSender() {
    return sender;
  }

  int getRecipient() {
    return recipient;
  }

  @Nullable Object getValue(Field field) {
    return values.get(field);
  }

  Row projectFields(List<Field> fields) {
    return new Row(fields.stream().<@Nullable Object>map(this::getValue).toArray());
  }

  void setValue(Field field, @Nullable Object value) {
    values.put(field, value);
  }
}
