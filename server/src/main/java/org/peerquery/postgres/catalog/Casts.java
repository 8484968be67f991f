package org.peerquery.postgres.catalog;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Layout;
import org.peerquery.postgres.protocol.PostgresType;
import org.peerquery.postgres.syntax.Lexer;

/** Converts the values of a {@link CatalogType} to another, with the tables of one layout. */
record Casts(Layout layout) {
  static final int FIRST_TABLE_OID = 16_384;
  private static final long NAME_TYPE_OID = 19;
  private static final Map<String, Long> CATALOG_OIDS =
      Map.of(
          "pg_tablespace", 1213L,
          "pg_type", 1247L,
          "pg_attribute", 1249L,
          "pg_proc", 1255L,
          "pg_class", 1259L,
          "pg_database", 1262L,
          "pg_constraint", 2606L,
          "pg_namespace", 2615L);

  /** Takes and returns a {@link Long} or a string. Throws if {@code value} is invalid. */
  Object castValue(Object value, CatalogType source, CatalogType target) {
    if (source.isArray() || target.isArray()) {
      return castArray(value.toString(), source, target);
    }
    if (source.isInteger() || source == CatalogType.BOOLEAN) {
      return castNumber((Long) value, source, target);
    }
    String text = value.toString();
    if (source == CatalogType.NUMERIC && target != CatalogType.TEXT) {
      return new BigDecimal(text).setScale(0, RoundingMode.HALF_UP).longValueExact();
    }
    if (target.isObjectId() && text.matches("\\d+")) {
      return Long.valueOf(text);
    }
    return switch (target) {
      case BOOLEAN -> PostgresType.parseBoolean(text) ? 1L : 0L;
      case INTEGER, BIGINT, OID ->
          castNumber(Long.parseLong(text.strip()), CatalogType.BIGINT, target);
      case REGCLASS -> requireObject(findTableOid(text), text);
      case REGTYPE -> requireObject(findTypeOid(text), text);
      case NUMERIC -> throw new IllegalArgumentException("a text cannot be cast to numeric");
      case CHAR -> text.substring(0, Math.min(1, text.length()));
      default -> text;
    };
  }

  @Nullable Long findTableOid(String qualifiedName) {
    String name = Lexer.splitStatements(qualifiedName).getFirst().tokens().getLast().value();
    for (int index = 0; index < layout.tables().size(); index++) {
      if (layout.tables().get(index).name().equals(name)) {
        return (long) FIRST_TABLE_OID + index;
      }
    }
    return CATALOG_OIDS.get(name);
  }

  static @Nullable Long findTypeOid(String name) {
    String typeName = name.equalsIgnoreCase("int") ? "integer" : name;
    return Arrays.stream(PostgresType.values())
        .filter(
            type ->
                typeName.equalsIgnoreCase(type.name())
                    || typeName.equalsIgnoreCase(type.getSqlName()))
        .map(type -> (long) type.getOid())
        .findAny()
        .orElse(name.equalsIgnoreCase("name") ? (Long) NAME_TYPE_OID : null);
  }

  static String formatType(long oid) {
    PostgresType type = PostgresType.findType(Math.toIntExact(oid));
    if (type == null && oid != 0 && oid != NAME_TYPE_OID) {
      throw new IllegalArgumentException("no such type: " + oid);
    }
    return type != null ? type.getSqlName() : oid == 0 ? "-" : "name";
  }

  static String quoteName(String name) {
    return name.matches("[a-z_][a-z0-9_]*") ? name : '"' + name.replace("\"", "\"\"") + '"';
  }

  private Object castNumber(long number, CatalogType source, CatalogType target) {
    return switch (target) {
      case BOOLEAN -> number == 0 ? 0L : 1L;
      case INTEGER -> (long) (source.isObjectId() ? (int) number : Math.toIntExact(number));
      // An OID is an unsigned integer of 32 bits.
      case OID, REGCLASS, REGTYPE ->
          number < 0 ? Integer.toUnsignedLong(Math.toIntExact(number)) : number;
      case TEXT ->
          switch (source) {
            case BOOLEAN -> String.valueOf(number != 0);
            case REGCLASS -> formatTableName(number);
            case REGTYPE -> formatType(number);
            default -> Long.toString(number);
          };
      default -> number;
    };
  }

  private String castArray(String text, CatalogType source, CatalogType target) {
    CatalogType sourceElement = source.isArray() ? source.getElementType() : CatalogType.TEXT;
    List<@Nullable Object> elements = new ArrayList<>();
    for (Object element :
        source.isArray() ? ArrayValues.readJson(text) : ArrayValues.parseText(text)) {
      if (element == null) {
        elements.add(null);
      } else if (target.isArray()) {
        elements.add(castValue(element, sourceElement, target.getElementType()));
      } else {
        elements.add(
            sourceElement == CatalogType.BOOLEAN ? element.equals(0L) ? "f" : "t" : element);
      }
    }
    return target.isArray() ? ArrayValues.writeJson(elements) : ArrayValues.formatText(elements);
  }

  /** Like PostgreSQL, returns the number of an {@code oid} that no table has. */
  private String formatTableName(long oid) {
    if (oid >= FIRST_TABLE_OID && oid < FIRST_TABLE_OID + layout.tables().size()) {
      return quoteName(layout.tables().get((int) (oid - FIRST_TABLE_OID)).name());
    }
    return CATALOG_OIDS.entrySet().stream()
        .filter(entry -> entry.getValue() == oid)
        .map(Map.Entry::getKey)
        .findAny()
        .orElse(oid == 0 ? "-" : Long.toString(oid));
  }

  private static long requireObject(@Nullable Long oid, String name) {
    if (oid == null) {
      throw new IllegalArgumentException("no such table or type: " + name);
    }
    return oid;
  }
}
