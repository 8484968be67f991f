package org.peerquery.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Row;

/** Converts values and rows to and from the {@code bytes} fields that hold them. */
public final class PackedValues {
  private PackedValues() {}

  public static ByteString packValue(@Nullable Object value) {
    ByteWriter writer = new ByteWriter();
    writer.writeValue(value);
    return UnsafeByteOperations.unsafeWrap(writer.toByteArray());
  }

  public static Object unpackValue(ByteString packed) {
    return new ByteReader(packed.toByteArray()).readValue();
  }

  public static ByteString packRows(List<Row> rows) {
    ByteWriter writer = new ByteWriter();
    writer.writeRows(rows);
    return UnsafeByteOperations.unsafeWrap(writer.toByteArray());
  }

  public static List<Row> unpackRows(ByteString packed) {
    ByteReader reader = new ByteReader(packed.toByteArray());
    return reader.readList(reader::readRow);
  }
}
