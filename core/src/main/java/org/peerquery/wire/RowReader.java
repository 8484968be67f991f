package org.peerquery.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Fraction;
import org.peerquery.model.Row;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;

/** Reads what {@link RowWriter} wrote. No count can exceed the bytes that remain. */
final class RowReader {
  private static final long MIN_EPOCH_DAY = LocalDate.of(1, 1, 1).toEpochDay();
  private static final long MAX_EPOCH_DAY = LocalDate.of(9999, 12, 31).toEpochDay();

  private final CodedInputStream input;
  private final int byteCount;
  private final boolean decodesText;

  RowReader(ByteString packed) {
    this(packed, true);
  }

  /** Without {@code decodesText}, a text is read as its bytes in UTF-8. */
  RowReader(ByteString packed, boolean decodesText) {
    this.decodesText = decodesText;
    input = packed.newCodedInput();
    byteCount = packed.size();
  }

  RowReader(byte[] bytes, int start, int end) {
    decodesText = true;
    byteCount = end - start;
    input = CodedInputStream.newInstance(bytes, start, byteCount);
  }

  @Nullable Object readValue() throws IOException {
    int tag = input.readRawByte();
    return switch (tag) {
      case RowWriter.NULL_TAG -> null;
      case RowWriter.TEXT_TAG -> decodesText ? input.readString() : input.readByteArray();
      case RowWriter.INTEGER_TAG -> input.readSInt64();
      case RowWriter.DECIMAL_TAG -> readDecimal();
      case RowWriter.DATE_TAG -> readDate();
      case RowWriter.BOOLEAN_TAG -> input.readBool();
      default -> throw Messages.createUnknownError("value tag " + tag);
    };
  }

  Row readRow() throws IOException {
    return new Row(readCells());
  }

  @Nullable Object[] readCells() throws IOException {
    @Nullable Object[] cells = new Object[readCount()];
    for (int column = 0; column < cells.length; column++) {
      cells[column] = readValue();
    }
    return cells;
  }

  List<Row> readRows() throws IOException {
    int rowCount = readCount();
    List<Row> rows = new ArrayList<>(Math.min(rowCount, 1024));
    for (int index = 0; index < rowCount; index++) {
      rows.add(readRow());
    }
    return rows;
  }

  /** Reads the number of elements that follow, each of which takes at least one byte. */
  private int readCount() throws IOException {
    long count = input.readUInt64();
    if (count < 0 || count > byteCount - input.getTotalBytesRead()) {
      throw Messages.createError("count " + count + " exceeds the remaining bytes");
    }
    return (int) count;
  }

  private Object readDecimal() throws IOException {
    String text = input.readString();
    Object value =
        text.contains("/")
            ? Fraction.parseFraction(text)
            : Values.parseCanonical(ValueType.DECIMAL, text);
    if (value == null) {
      throw Messages.createError("invalid decimal");
    }
    return value;
  }

  private LocalDate readDate() throws IOException {
    long epochDay = input.readSInt64();
    if (epochDay < MIN_EPOCH_DAY || epochDay > MAX_EPOCH_DAY) {
      throw Messages.createError("epoch day " + epochDay + " is out of range");
    }
    return LocalDate.ofEpochDay(epochDay);
  }
}
