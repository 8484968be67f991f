package org.peerquery.record;

import static org.peerquery.wire.Messages.checkIndex;
import static org.peerquery.wire.Messages.parseMessage;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ColumnId;
import org.peerquery.proto.SummaryProto;
import org.peerquery.wire.Messages;

/**
 * Names a filter of a snapshot, such as that of the names of the persons whom a letter references
 * as its sender. A replica builds it on request.
 *
 * @param encoding a serialized {@code SummaryProto.FilterDefinition}
 */
public record FilterDefinition(ByteString encoding, Kind kind) {
  /** The most requested filters of one snapshot. */
  public static final int MAX_COUNT = 96;

  /** A longer definition is never requested. */
  public static final int MAX_ENCODING_BYTES = 2 << 10;

  /** What the filter holds. */
  public enum Kind {
    /** The values and words of one column, or the tuples of several. */
    VALUES,

    /** The pairs of words that occur together in one row of the columns. */
    WORD_PAIRS,

    /** The distinct tuples of the columns that a date is converted from. */
    DATES,

    /** The entries of {@link #VALUES}, each with the span of its records' dates. */
    DATED_VALUES
  }

  /** Throws {@code MALFORMED_MESSAGE} if {@code encoding} is too long or no definition. */
  public static FilterDefinition decodeDefinition(ByteString encoding) {
    checkIndex(encoding.size(), MAX_ENCODING_BYTES);
    // The parsed bytes would retain the whole payload.
    return new FilterDefinition(
        Messages.wrapBytes(encoding.toByteArray()),
        getKind(parseMessage(SummaryProto.FilterDefinition.parser(), encoding)));
  }

  /** Returns the definition of a filter of all values of one column. */
  public static FilterDefinition ofColumn(int tableIndex, int column) {
    var definition = SummaryProto.FilterDefinition.newBuilder();
    definition.getValuesBuilder().addColumns(column).addStepsBuilder().setTableIndex(tableIndex);
    return fromProto(definition.build());
  }

  static FilterDefinition fromProto(SummaryProto.FilterDefinition definition) {
    return new FilterDefinition(definition.toByteString(), getKind(definition));
  }

  public SummaryProto.FilterDefinition toProto() {
    return parseMessage(SummaryProto.FilterDefinition.parser(), encoding);
  }

  /** Returns the definition of the dates alone. */
  public FilterDefinition omitValues() {
    return fromProto(toProto().toBuilder().clearValues().build());
  }

  /** Returns the column if this is a result of {@link #ofColumn}, and otherwise null. */
  public @Nullable ColumnId findColumn() {
    SummaryProto.FilterDefinition.Projection values = toProto().getValues();
    if (values.getStepsCount() != 1 || values.getColumnsCount() != 1) {
      return null;
    }
    ColumnId column = new ColumnId(values.getSteps(0).getTableIndex(), values.getColumns(0));
    return equals(ofColumn(column.tableIndex(), column.columnIndex())) ? column : null;
  }

  private static Kind getKind(SummaryProto.FilterDefinition definition) {
    if (!definition.hasDates()) {
      return definition.getHasWordPairs() ? Kind.WORD_PAIRS : Kind.VALUES;
    }
    return definition.hasValues() ? Kind.DATED_VALUES : Kind.DATES;
  }
}
