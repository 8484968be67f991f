package org.peerquery.wire;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.IndexedSet;
import org.peerquery.model.Row;

/**
 * Distinct rows in their wire format, in the order of insertion. The garbage collector copies two
 * objects for such a row, whatever its width; see journal/feature-timings.md. Not thread-safe.
 */
public final class EncodedRows extends AbstractList<Row> implements RandomAccess {
  private final IndexedSet<Encoding> encodings = new IndexedSet<>();
  private final RowWriter rowWriter = new RowWriter();
  private long byteCount;

  /** Returns false if an equal row is present. */
  public boolean addRow(Row row) {
    Encoding encoding = encodeRow(row);
    int previousSize = size();
    if (encodings.addElement(encoding) < previousSize) {
      return false;
    }
    byteCount += encoding.bytes.length;
    return true;
  }

  public boolean containsRow(Row row) {
    return encodings.contains(encodeRow(row));
  }

  public long getByteCount() {
    return byteCount;
  }

  @Override
  public Row get(int index) {
    return PackedValues.unpackRow(Messages.wrapBytes(encodings.getElement(index).bytes));
  }

  @Override
  public int size() {
    return encodings.size();
  }

  /** Appends the rows, without decoding them. */
  void appendTo(RowWriter writer) {
    encodings.forEach(encoding -> writer.appendBytes(encoding.bytes));
  }

  private Encoding encodeRow(Row row) {
    rowWriter.clear();
    rowWriter.writeRow(row);
    return new Encoding(rowWriter.toByteArray());
  }

  /** Values are canonical, so rows are equal exactly if their bytes are. */
  @SuppressWarnings("ArrayRecordComponent") // The array is private, and compared by its content.
  private record Encoding(byte[] bytes) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Encoding encoding && Arrays.equals(bytes, encoding.bytes);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(bytes);
    }
  }
}
