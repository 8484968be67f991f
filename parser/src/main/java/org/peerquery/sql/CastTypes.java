package org.peerquery.sql;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ValueType;

/** The type names that a {@code CAST} accepts. */
public final class CastTypes {
  private CastTypes() {}

  public static @Nullable ValueType findType(String typeName) {
    return switch (typeName.toUpperCase(Locale.ROOT)) {
      case "TEXT", "VARCHAR" -> ValueType.TEXT;
      case "INTEGER", "INT", "BIGINT" -> ValueType.INTEGER;
      case "DECIMAL", "NUMERIC" -> ValueType.DECIMAL;
      case "DATE" -> ValueType.DATE;
      case "PERIOD" -> ValueType.PERIOD;
      case "BOOLEAN" -> ValueType.BOOLEAN;
      default -> null;
    };
  }
}
