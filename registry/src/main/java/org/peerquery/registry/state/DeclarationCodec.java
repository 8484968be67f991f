package org.peerquery.registry.state;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;
import org.peerquery.model.Table;
import org.peerquery.model.Values;
import org.peerquery.wire.ByteReader;
import org.peerquery.wire.ByteWriter;

/** The fields of a layout that version 1 of the registry files lacks. No release wrote these. */
final class DeclarationCodec {
  static final Table MARKER = new Table("", List.of());

  private DeclarationCodec() {}

  static boolean hasDeclarations(Layout layout) {
    return layout.tables().stream()
        .anyMatch(
            table ->
                !table.equals(new Table(table.name(), table.columns()))
                    || table.columns().stream()
                        .anyMatch(
                            column ->
                                column.referencedColumn() != null
                                    || column.peerScoped()
                                    || column.defaultValue() != null));
  }

  static void writeDeclarations(ByteWriter writer, Table table) {
    for (Column column : table.columns()) {
      writeValue(writer, column.referencedColumn());
      writer.writeBoolean(column.peerScoped());
      writeValue(writer, column.defaultValue());
    }
    writer.writeList(table.primaryKey(), index -> writer.writeVarint(index));
    writer.writeList(table.recordColumns(), index -> writer.writeVarint(index));
    StateCodec.writeNullable(
        writer,
        table.codeRows(),
        rows ->
            writer.writeList(rows, row -> row.toList().forEach(cell -> writeValue(writer, cell))));
    writeValue(writer, table.linkTemplate());
  }

  static Table readDeclarations(ByteReader reader, Table table) {
    return new Table(
        table.name(),
        table.columns().stream()
            .map(
                column ->
                    new Column(
                        column.name(),
                        column.type(),
                        column.local(),
                        column.unique(),
                        column.indexed(),
                        column.referencedTable(),
                        StateCodec.readNullable(reader, ByteReader::readString),
                        reader.readBoolean(),
                        readValue(reader, column)))
            .toList(),
        reader.readList(() -> (int) reader.readVarint()),
        reader.readList(() -> (int) reader.readVarint()),
        StateCodec.readNullable(reader, _ -> reader.readList(() -> readRow(reader, table))),
        StateCodec.readNullable(reader, ByteReader::readString));
  }

  private static Row readRow(ByteReader reader, Table table) {
    @Nullable Object[] cells = new Object[table.columns().size()];
    for (int index = 0; index < cells.length; index++) {
      cells[index] = readValue(reader, table.columns().get(index));
    }
    return new Row(cells);
  }

  private static void writeValue(ByteWriter writer, @Nullable Object value) {
    StateCodec.writeNullable(writer, value, known -> writer.writeString(Values.formatValue(known)));
  }

  private static @Nullable Object readValue(ByteReader reader, Column column) {
    return reader.readBoolean() ? Values.parseCanonical(column.type(), reader.readString()) : null;
  }
}
