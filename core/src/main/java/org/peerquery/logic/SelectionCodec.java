package org.peerquery.logic;

import static org.peerquery.wire.Messages.checkIndex;
import static org.peerquery.wire.Messages.checkUnsigned;
import static org.peerquery.wire.Messages.convertAll;
import static org.peerquery.wire.Messages.parseMessage;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.peerquery.model.Aggregation;
import org.peerquery.model.Row;
import org.peerquery.model.SortKey;
import org.peerquery.model.UnreachedReason;
import org.peerquery.proto.SubqueryProto;
import org.peerquery.proto.SubqueryProto.Selection.Count.Aggregate;
import org.peerquery.wire.EnumCodec;
import org.peerquery.wire.Messages;
import org.peerquery.wire.PackedValues;

/** Converts a request's selection and its result to and from subquery.proto. */
public final class SelectionCodec {
  private static final EnumCodec<UnreachedReason, SubqueryProto.Result.Failure> FAILURES =
      new EnumCodec<>(UnreachedReason.class, SubqueryProto.Result.Failure.class);

  private static final EnumCodec<Aggregation.Function, Aggregate.Function> FUNCTIONS =
      new EnumCodec<>(
          Aggregation.Function.class,
          Aggregate.Function.class,
          Set.of(Aggregation.Function.GROUP_VALUE));

  private SelectionCodec() {}

  public static byte[] encodeSelection(Selection selection) {
    SubqueryProto.Selection.Builder encoded =
        SubqueryProto.Selection.newBuilder()
            .setRowLimit(selection.rowLimit())
            .setIsProbe(selection.isProbe());
    for (Selection.Filter filter : selection.filters()) {
      encoded.setRequiredRevision(
          Math.max(
              encoded.getRequiredRevision(), DomainCodec.findRequiredRevision(filter.domain())));
      encoded.addFilters(
          SubqueryProto.Selection.Filter.newBuilder()
              .setColumn(filter.column())
              .setDomain(DomainCodec.encodeDomain(filter.domain())));
    }
    Selection.Page page = selection.page();
    if (page != null) {
      encoded.setPage(encodePage(page));
    }
    Selection.Count count = selection.count();
    if (count != null) {
      int revision =
          count.aggregates().isEmpty() ? Messages.COUNT_REVISION : Messages.AGGREGATE_REVISION;
      encoded
          .setRequiredRevision(Math.max(encoded.getRequiredRevision(), revision))
          .setCount(encodeCount(count));
    }
    Selection.SharedSnapshot snapshot = selection.snapshot();
    if (snapshot != null) {
      encoded
          .getSnapshotBuilder()
          .setId(snapshot.id())
          .setGroupSize(snapshot.groupSize())
          .setIsHeld(snapshot.isHeld());
    }
    return encoded.build().toByteArray();
  }

  public static Selection decodeSelection(byte[] payload) {
    var selection = parseMessage(SubqueryProto.Selection.parser(), payload);
    Messages.checkRevision(selection.getRequiredRevision());
    return new Selection(
        convertAll(selection.getFiltersList(), SelectionCodec::decodeFilter),
        selection.hasPage() ? decodePage(selection.getPage()) : null,
        checkUnsigned(selection.getRowLimit()),
        selection.getIsProbe(),
        selection.hasCount() ? decodeCount(selection.getCount()) : null,
        selection.hasSnapshot() ? decodeSnapshot(selection.getSnapshot()) : null);
  }

  public static byte[] encodeResult(SubqueryResult result) {
    SubqueryProto.Result.Builder encoded =
        SubqueryProto.Result.newBuilder().setHasMore(result.hasMore()).setStateId(result.stateId());
    if (!result.rows().isEmpty()) {
      encoded.setRows(PackedValues.packRows(result.rows()));
    }
    UnreachedReason failure = result.failure();
    if (failure != null) {
      encoded.setFailure(FAILURES.encodeConstant(failure));
    }
    return encoded.build().toByteArray();
  }

  public static SubqueryResult decodeResult(byte[] payload) {
    return decodeResult(payload, PackedValues::unpackRows);
  }

  /** Decodes the rows, if there are any, on their first use. That can throw. */
  public static SubqueryResult decodeResultLazily(byte[] payload) {
    return decodeResult(payload, PackedValues::unpackRowsLazily);
  }

  private static SubqueryResult decodeResult(
      byte[] payload, Function<ByteString, List<Row>> rowDecoder) {
    var result = parseMessage(SubqueryProto.Result.parser(), payload);
    return new SubqueryResult(
        result.getRows().isEmpty() ? List.of() : rowDecoder.apply(result.getRows()),
        result.getHasMore(),
        result.getFailure() == SubqueryProto.Result.Failure.NO_FAILURE
            ? null
            : Objects.requireNonNullElse(
                FAILURES.findConstant(result.getFailure()), UnreachedReason.DATABASE_ERROR),
        result.getStateId());
  }

  private static SubqueryProto.Selection.Page encodePage(Selection.Page page) {
    SubqueryProto.Selection.Page.Builder encoded = SubqueryProto.Selection.Page.newBuilder();
    for (SortKey key : page.order()) {
      encoded.addOrder(
          SubqueryProto.Selection.SortKey.newBuilder()
              .setColumn(key.column())
              .setDescending(key.descending()));
    }
    Row after = page.after();
    if (after != null) {
      encoded.setAfter(PackedValues.packRow(after));
    }
    return encoded.build();
  }

  private static SubqueryProto.Selection.Count encodeCount(Selection.Count count) {
    SubqueryProto.Selection.Count.Builder encoded =
        SubqueryProto.Selection.Count.newBuilder()
            .addAllGroupColumns(count.groupColumns())
            .setRecordColumn(count.recordColumn());
    for (Aggregation.Output aggregate : count.aggregates()) {
      encoded.addAggregates(
          Aggregate.newBuilder()
              .setFunction(FUNCTIONS.encodeConstant(aggregate.function()))
              .setColumn(aggregate.column()));
    }
    return encoded.build();
  }

  private static Selection.Filter decodeFilter(SubqueryProto.Selection.Filter filter) {
    return new Selection.Filter(
        checkIndex(filter.getColumn(), GoalCodec.MAX_INDEX),
        DomainCodec.decodeDomain(filter.getDomain()));
  }

  private static Selection.Page decodePage(SubqueryProto.Selection.Page page) {
    return new Selection.Page(
        convertAll(
            page.getOrderList(),
            key ->
                new SortKey(checkIndex(key.getColumn(), GoalCodec.MAX_INDEX), key.getDescending())),
        page.hasAfter() ? PackedValues.unpackRow(page.getAfter()) : null);
  }

  private static Selection.Count decodeCount(SubqueryProto.Selection.Count count) {
    checkIndex(count.getGroupColumnsCount(), GoalCodec.MAX_INDEX);
    checkIndex(count.getAggregatesCount(), GoalCodec.MAX_INDEX);
    return new Selection.Count(
        convertAll(count.getGroupColumnsList(), column -> checkIndex(column, GoalCodec.MAX_INDEX)),
        checkIndex(count.getRecordColumn(), GoalCodec.MAX_INDEX),
        convertAll(count.getAggregatesList(), SelectionCodec::decodeAggregate));
  }

  private static Aggregation.Output decodeAggregate(Aggregate aggregate) {
    return new Aggregation.Output(
        FUNCTIONS.decodeConstant(aggregate.getFunction()),
        checkIndex(aggregate.getColumn(), GoalCodec.MAX_INDEX));
  }

  private static Selection.SharedSnapshot decodeSnapshot(
      SubqueryProto.Selection.SharedSnapshot snapshot) {
    return new Selection.SharedSnapshot(
        snapshot.getId(), checkUnsigned(snapshot.getGroupSize()), snapshot.getIsHeld());
  }
}
