package org.peerquery.wire;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.AbstractList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Row;

/**
 * Converts values and rows to and from the {@code bytes} fields that hold them, which saves a
 * message for each cell. A value is a type tag and its content, a row is a count and its values,
 * and rows are a count and each row. Equal values have equal bytes.
 */
public final class PackedValues {
  private PackedValues() {}

  /** Returns no bytes for NULL. */
  public static ByteString packValue(@Nullable Object value) {
    if (value == null) {
      return ByteString.EMPTY;
    }
    RowWriter writer = new RowWriter();
    writer.writeValue(value);
    return writer.toByteString();
  }

  public static @Nullable Object unpackNullableValue(ByteString packed) {
    try {
      return packed.isEmpty() ? null : new RowReader(packed).readValue();
    } catch (IOException e) {
      throw createError(e);
    }
  }

  public static Object unpackValue(ByteString packed) {
    return checkNotNull(unpackNullableValue(packed));
  }

  public static Object checkNotNull(@Nullable Object value) {
    if (value == null) {
      throw Messages.createError("unexpected NULL");
    }
    return value;
  }

  public static ByteString packRow(Row row) {
    RowWriter writer = new RowWriter();
    writer.writeRow(row);
    return writer.toByteString();
  }

  public static Row unpackRow(ByteString packed) {
    try {
      return new RowReader(packed).readRow();
    } catch (IOException e) {
      throw createError(e);
    }
  }

  /** Returns the cells of the row that lies in {@code bytes} from {@code start} to {@code end}. */
  public static @Nullable Object[] unpackCells(byte[] bytes, int start, int end) {
    try {
      return new RowReader(bytes, start, end).readCells();
    } catch (IOException e) {
      throw createError(e);
    }
  }

  /** Returns the cells of a row, each text as its bytes in UTF-8. */
  public static @Nullable Object[] unpackUndecodedCells(ByteString packed) {
    try {
      return new RowReader(packed, /* decodesText= */ false).readCells();
    } catch (IOException e) {
      throw createError(e);
    }
  }

  public static ByteString packRows(List<Row> rows) {
    RowWriter writer = new RowWriter();
    writer.writeRows(rows);
    return writer.toByteString();
  }

  public static List<Row> unpackRows(ByteString packed) {
    try {
      return new RowReader(packed).readRows();
    } catch (IOException e) {
      throw createError(e);
    }
  }

  /** Returns a list that is not thread-safe. Only {@link List#isEmpty} decodes nothing. */
  public static List<Row> unpackRowsLazily(ByteString packed) {
    return new AbstractList<>() {
      private @Nullable List<Row> rows;

      @Override
      public Row get(int index) {
        return getRows().get(index);
      }

      @Override
      public int size() {
        return getRows().size();
      }

      @Override
      public boolean isEmpty() {
        return packed.size() == 1 && packed.byteAt(0) == 0;
      }

      private List<Row> getRows() {
        if (rows == null) {
          rows = unpackRows(packed);
        }
        return rows;
      }
    };
  }

  private static PeerQueryException createError(IOException cause) {
    return Messages.createError("invalid packed values: " + cause.getMessage());
  }
}
