package org.peerquery.logic;

import static org.peerquery.wire.Messages.convertAll;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Row;
import org.peerquery.proto.SubqueryProto;
import org.peerquery.wire.PackedValues;

/** Converts a {@link Domain} to and from subquery.proto. */
public final class DomainCodec {
  private static final SubqueryProto.Domain KEYS =
      SubqueryProto.Domain.newBuilder().setAllowsKeys(true).build();
  private static final SubqueryProto.Domain VALUES =
      SubqueryProto.Domain.newBuilder().setAllowsAllValues(true).build();
  private static final SubqueryProto.Domain NOT_NULL =
      VALUES.toBuilder().setAllowsKeys(true).build();

  private DomainCodec() {}

  public static SubqueryProto.Domain encodeDomain(Domain domain) {
    List<Interval> intervals = domain.intervals();
    if (domain.allowsKeys()) {
      return intervals.isEmpty() ? KEYS : NOT_NULL;
    }
    if (domain.containsAll(Domain.VALUES)) {
      return VALUES;
    }
    SubqueryProto.Domain.Builder encoded = SubqueryProto.Domain.newBuilder();
    if (intervals.stream().allMatch(Interval::isPoint)) {
      @Nullable Object[] points = new Object[intervals.size()];
      Arrays.setAll(points, index -> intervals.get(index).low());
      encoded.setPoints(PackedValues.packRow(new Row(points)));
    } else {
      encoded.addAllIntervals(convertAll(intervals, DomainCodec::encodeInterval));
    }
    for (LikePattern pattern : domain.patterns()) {
      encoded.addPatterns(
          SubqueryProto.Domain.LikePattern.newBuilder()
              .setPattern(pattern.pattern())
              .setIgnoreCase(pattern.ignoreCase())
              .setNegated(pattern.negated()));
    }
    return encoded.build();
  }

  static Domain decodeDomain(SubqueryProto.Domain domain) {
    if (domain.getAllowsAllValues()) {
      return domain.getAllowsKeys() ? Domain.NOT_NULL : Domain.VALUES;
    }
    if (domain.getAllowsKeys()) {
      return Domain.KEYS;
    }
    return new Domain(
        false,
        domain.getPoints().isEmpty()
            ? convertAll(domain.getIntervalsList(), DomainCodec::decodeInterval)
            : decodePoints(PackedValues.unpackRow(domain.getPoints())),
        convertAll(
            domain.getPatternsList(),
            pattern ->
                new LikePattern(
                    pattern.getPattern(), pattern.getIgnoreCase(), pattern.getNegated())));
  }

  private static SubqueryProto.Domain.Interval encodeInterval(Interval interval) {
    return SubqueryProto.Domain.Interval.newBuilder()
        .setLow(PackedValues.packValue(interval.low()))
        .setLowInclusive(interval.lowInclusive())
        .setHigh(PackedValues.packValue(interval.high()))
        .setHighInclusive(interval.highInclusive())
        .build();
  }

  private static Interval decodeInterval(SubqueryProto.Domain.Interval interval) {
    return new Interval(
        PackedValues.unpackNullableValue(interval.getLow()),
        interval.getLowInclusive(),
        PackedValues.unpackNullableValue(interval.getHigh()),
        interval.getHighInclusive());
  }

  private static List<Interval> decodePoints(Row values) {
    List<Interval> points = new ArrayList<>(values.size());
    for (int index = 0; index < values.size(); index++) {
      points.add(Interval.ofPoint(PackedValues.checkNotNull(values.get(index))));
    }
    return points;
  }
}
