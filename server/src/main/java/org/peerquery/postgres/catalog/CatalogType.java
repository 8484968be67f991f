package org.peerquery.postgres.catalog;

import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.peerquery.postgres.protocol.PostgresType;

/**
 * The type of an expression on the system catalogs. SQLite holds a boolean as 0 or 1, an object's
 * name as its OID, a decimal as text, and an array as JSON.
 */
enum CatalogType {
  /** Has no other value than NULL, and converts to every type. */
  NULL(null),
  /** A quoted literal or a text parameter, which gets the type of what it meets. */
  UNKNOWN(null),
  BOOLEAN(null),
  INTEGER(null),
  BIGINT(null),
  OID(null),
  REGCLASS(null),
  REGTYPE(null),
  /** Can be selected and cast. It has no operator, since SQLite would round it. */
  NUMERIC(null),
  /** PostgreSQL's {@code "char"}. */
  CHAR(null),
  TEXT(null),
  BOOLEAN_ARRAY(BOOLEAN),
  INTEGER_ARRAY(INTEGER),
  BIGINT_ARRAY(BIGINT),
  OID_ARRAY(OID),
  CHAR_ARRAY(CHAR),
  TEXT_ARRAY(TEXT);

  private final @Nullable CatalogType elementType;

  CatalogType(@Nullable CatalogType elementType) {
    this.elementType = elementType;
  }

  /** Returns the type that a cast or catalog.sql calls {@code name}. */
  static CatalogType parseName(String name) {
    if (name.endsWith("_array")) {
      return parseName(name.substring(0, name.lastIndexOf('_'))).getArrayType();
    }
    return switch (name) {
      case "bool", "boolean" -> BOOLEAN;
      case "int", "int2", "int4", "smallint", "integer" -> INTEGER;
      case "int8", "bigint" -> BIGINT;
      case "oid" -> OID;
      case "regclass" -> REGCLASS;
      case "regtype" -> REGTYPE;
      case "numeric" -> NUMERIC;
      case "char" -> CHAR;
      case "text", "name", "varchar", "regproc" -> TEXT;
      default -> throw SystemCatalog.createUnsupported("no such type: " + name);
    };
  }

  boolean isUntyped() {
    return this == NULL || this == UNKNOWN;
  }

  boolean isText() {
    return this == TEXT || this == CHAR;
  }

  boolean isObjectId() {
    return this == OID || this == REGCLASS || this == REGTYPE;
  }

  boolean isInteger() {
    return this == INTEGER || this == BIGINT || isObjectId();
  }

  boolean isArray() {
    return elementType != null;
  }

  CatalogType getElementType() {
    if (elementType == null) {
      throw SystemCatalog.createUnsupported("expected an array, but got " + getSqlName());
    }
    return elementType;
  }

  CatalogType getArrayType() {
    return Arrays.stream(values())
        .filter(type -> type.elementType == this)
        .findAny()
        .orElseThrow(() -> SystemCatalog.createUnsupported("no array of " + getSqlName()));
  }

  /** Returns whether PostgreSQL converts this type to {@code target} without a cast. */
  boolean convertsTo(CatalogType target) {
    return this == target
        || isUntyped()
        || (this == CHAR && target == TEXT)
        || (this == INTEGER && target == BIGINT)
        || (isInteger() && (isObjectId() ? target == OID : target.isObjectId()))
        || (isArray() && target.isArray() && getElementType().convertsTo(target.getElementType()));
  }

  boolean castsTo(CatalogType target) {
    return convertsTo(target)
        || target == TEXT
        || (isText() && (this == TEXT || target.isText()))
        || (isInteger() && target.isInteger())
        || (this == NUMERIC && (target == INTEGER || target == BIGINT))
        || (this == BOOLEAN && target == INTEGER)
        || (this == INTEGER && target == BOOLEAN)
        || (isArray() && target.isArray() && getElementType().castsTo(target.getElementType()));
  }

  /** Returns the type to which both types convert. Throws if there is none. */
  CatalogType findCommonType(CatalogType other) {
    if (this == NULL || (other != NULL && convertsTo(other))) {
      return other;
    }
    if (other.convertsTo(this)) {
      return this;
    }
    throw SystemCatalog.createUnsupported(
        "the types " + getSqlName() + " and " + other.getSqlName() + " do not match");
  }

  PostgresType getResultType() {
    return switch (this) {
      case BOOLEAN -> PostgresType.BOOL;
      case INTEGER, BIGINT, OID -> PostgresType.INT8;
      case NUMERIC -> PostgresType.NUMERIC;
      default -> PostgresType.TEXT;
    };
  }

  String getSqlName() {
    return name().toLowerCase(Locale.ROOT).replace("_array", "[]");
  }
}
