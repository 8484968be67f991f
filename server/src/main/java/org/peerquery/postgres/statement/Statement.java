package org.peerquery.postgres.statement;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.postgres.protocol.Field;
import org.peerquery.postgres.protocol.PostgresType;

/** A parsed statement of one session. */
public interface Statement {
  /** Returns the fields of the result, or none if the statement returns no rows. */
  List<Field> describeFields(List<@Nullable Object> parameters);

  /** Like {@link #describeFields}, for parameters of which only the type OIDs are known. */
  default List<Field> predictFields(List<Integer> parameterOids) {
    List<@Nullable Object> samples = new ArrayList<>();
    for (int oid : parameterOids) {
      samples.add(
          switch (PostgresType.findType(oid)) {
            case BOOL -> true;
            case INT2, INT4, INT8 -> 1L;
            case FLOAT4, FLOAT8, NUMERIC -> new BigDecimal("1.5");
            case DATE -> "2000-01-01";
            case null, default -> "1";
          });
    }
    return describeFields(samples);
  }

  /** Returns the memory that sending the statement takes, or throws if it is too large. */
  default long estimateRequestBytes(List<@Nullable Object> parameters) {
    return 0;
  }

  /** Returns false if the types of the fields depend on the rows. */
  default boolean hasStaticTypes() {
    return true;
  }

  /** Blocks until the result is complete. */
  Result executeStatement(List<@Nullable Object> parameters);
}
