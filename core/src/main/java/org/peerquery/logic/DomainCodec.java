package org.peerquery.logic;

import java.util.List;
import org.peerquery.wire.ByteReader;
import org.peerquery.wire.ByteWriter;

/** The wire format of a {@link Domain}. */
final class DomainCodec {
  private static final List<Domain> CONSTANTS =
      List.of(Domain.NOT_NULL, Domain.VALUES, Domain.KEYS);
  private static final int NOT_NULL_TAG = 0;
  private static final int VALUES_TAG = 1;
  private static final int KEYS_TAG = 2;
  private static final int GENERAL_TAG = 3;
  private static final int LOW_INCLUSIVE = 1;
  private static final int HIGH_INCLUSIVE = 2;
  private static final int POINT = 4;

  private DomainCodec() {}

  static void writeDomain(ByteWriter writer, Domain domain) {
    int tag =
        domain.allowsKeys()
            ? (domain.intervals().isEmpty() ? KEYS_TAG : NOT_NULL_TAG)
            : domain.containsAll(Domain.VALUES) ? VALUES_TAG : GENERAL_TAG;
    writer.writeByte(tag);
    if (tag != GENERAL_TAG) {
      return;
    }
    writer.writeList(domain.intervals(), interval -> writeInterval(writer, interval));
    writer.writeList(
        domain.patterns(),
        pattern -> {
          writer.writeString(pattern.pattern());
          writer.writeBoolean(pattern.ignoreCase());
          writer.writeBoolean(pattern.negated());
        });
  }

  static Domain readDomain(ByteReader reader) {
    int tag = reader.readIndex(GENERAL_TAG + 1);
    if (tag != GENERAL_TAG) {
      return CONSTANTS.get(tag);
    }
    return new Domain(
        false,
        reader.readList(() -> readInterval(reader)),
        reader.readList(
            () ->
                new LikePattern(reader.readString(), reader.readBoolean(), reader.readBoolean())));
  }

  private static void writeInterval(ByteWriter writer, Interval interval) {
    boolean point = interval.isPoint();
    writer.writeByte(
        point
            ? POINT
            : (interval.lowInclusive() ? LOW_INCLUSIVE : 0)
                | (interval.highInclusive() ? HIGH_INCLUSIVE : 0));
    writer.writeValue(interval.low());
    if (!point) {
      writer.writeValue(interval.high());
    }
  }

  private static Interval readInterval(ByteReader reader) {
    int flags = reader.readIndex(POINT + 1);
    if (flags == POINT) {
      return Interval.ofPoint(reader.readValue());
    }
    return new Interval(
        reader.readNullableValue(),
        (flags & LOW_INCLUSIVE) != 0,
        reader.readNullableValue(),
        (flags & HIGH_INCLUSIVE) != 0);
  }
}
