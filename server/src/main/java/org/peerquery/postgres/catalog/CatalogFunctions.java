package org.peerquery.postgres.catalog;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.BiPredicate;
import java.util.function.DoubleBinaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.LikePattern;
import org.peerquery.model.Column;
import org.peerquery.model.Deadline;
import org.peerquery.model.Json;
import org.peerquery.model.Layout;
import org.peerquery.postgres.protocol.PostgresType;
import org.peerquery.postgres.syntax.Lexer;
import org.peerquery.postgres.syntax.Token;

/** PostgreSQL's functions and operators on one layout's catalogs. Not thread-safe. */
final class CatalogFunctions {
  static final int FIRST_TABLE_OID = 16_384;
  static final String QUOTIENT_FUNCTION = "compute_quotient";
  static final String REMAINDER_FUNCTION = "compute_remainder";
  static final String BOOLEAN_TEXT_FUNCTION = "format_boolean";
  static final String REGCLASS_TEXT_FUNCTION = "format_regclass";
  static final String REGTYPE_TEXT_FUNCTION = "format_regtype";
  static final Set<String> TEXT_TYPE_NAMES = Set.of("text", "varchar");
  static final String DIVISION_BY_ZERO = "division by zero";
  static final Set<String> PREDICATE_NAMES =
      CatalogTranslator.splitWords(
          """
          pg_table_is_visible pg_type_is_visible pg_collation_is_visible pg_is_in_recovery
          has_table_privilege has_schema_privilege has_database_privilege""");
  private static final long CLASS_CATALOG_OID = 1259;
  private static final int MAX_SERIES_LENGTH = 1000;

  /** The first argument is never null. Any other is a string, a number or null. */
  interface Body {
    @Nullable Object computeValue(String first, List<@Nullable Object> arguments);
  }

  /** Ends the backtracking of a regular expression at {@code deadline}. */
  private record TimedText(String text, Deadline deadline) implements CharSequence {
    @Override
    public char charAt(int index) {
      if (deadline.isExpired()) {
        throw new CancellationException();
      }
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int startIndex, int endIndex) {
      return text.substring(startIndex, endIndex);
    }

    @Override
    public String toString() {
      return text;
    }
  }

  private final Layout layout;
  private final Map<String, Body> bodies = new HashMap<>();
  private Map<String, String> settings = Map.of();
  private int processId;

  /** The initial one covers the calls that fill the catalogs. */
  private Deadline deadline = Deadline.afterMillis(Integer.MAX_VALUE);

  CatalogFunctions(String peer, Layout layout) {
    this.layout = layout;
    addFunctions("current_database pg_get_userbyid", (_, _) -> peer);
    addFunctions("current_schema", (_, _) -> "public");
    addFunctions(
        "current_schemas",
        (implicit, _) -> implicit.equals("1") ? "[\"pg_catalog\",\"public\"]" : "[\"public\"]");
    addFunctions("current_user session_user", (_, _) -> settings.get("session_authorization"));
    addFunctions("current_setting", (name, _) -> settings.get(name));
    addFunctions("list_settings", (_, _) -> Json.MAPPER.valueToTree(settings).toString());
    addFunctions("version", (_, _) -> "PostgreSQL " + settings.get("server_version"));
    addFunctions("pg_backend_pid", (_, _) -> processId);
    addFunctions("pg_encoding_to_char", (_, _) -> "UTF8");
    addFunctions("pg_table_is_visible pg_type_is_visible pg_collation_is_visible", (_, _) -> true);
    addFunctions("pg_is_in_recovery", (_, _) -> false);
    addFunctions(
        "has_table_privilege has_schema_privilege has_database_privilege",
        (_, arguments) ->
            String.valueOf(arguments.getLast()).matches("(?i).*(select|usage|connect).*"));
    // A peer has no sizes, defaults, options or privileges for these to describe.
    addFunctions(
        """
        obj_description shobj_description pg_get_expr pg_get_partkeydef pg_get_serial_sequence
        pg_table_size pg_relation_size pg_total_relation_size pg_database_size pg_size_pretty
        pg_tablespace_location pg_get_constraintdef pg_get_indexdef""",
        (_, _) -> null);
    addFunctions("format_type", (oid, _) -> formatType(oid));
    addFunctions("col_description", (oid, arguments) -> describeColumn(oid, arguments.get(1)));
    addFunctions("to_regclass", (name, _) -> findTableOid(name));
    addFunctions("to_regtype", (name, _) -> findTypeOid(name));
    addFunctions("lower", (text, _) -> text.toLowerCase(Locale.ROOT));
    addFunctions("upper", (text, _) -> text.toUpperCase(Locale.ROOT));
    addFunctions("quote_ident", (name, _) -> quoteName(name));
    addFunctions("array_to_json", (array, _) -> convertArray(array));
    addFunctions(
        "array_to_string",
        (array, arguments) -> joinParts(splitArray(array), String.valueOf(arguments.get(1))));
    // SQLite's own versions take quadratic time, and it checks no deadline within one row.
    addFunctions("trim", CatalogFunctions::trimText);
    addFunctions("replace", this::replaceText);
    addFunctions("array_length array_upper", (array, _) -> splitArray(array).size());
    addFunctions("list_series", CatalogFunctions::listSeries);
    addDivision(QUOTIENT_FUNCTION, Math::divideExact, (left, right) -> left / right);
    addDivision(REMAINDER_FUNCTION, (left, right) -> left % right, (left, right) -> left % right);
    addFunctions(
        BOOLEAN_TEXT_FUNCTION, (text, _) -> String.valueOf(PostgresType.parseBoolean(text)));
    addFunctions(REGCLASS_TEXT_FUNCTION, (oid, _) -> formatTableName(oid));
    // A cast of an OID to regtype has already given the name.
    addFunctions(
        REGTYPE_TEXT_FUNCTION,
        (text, arguments) -> arguments.getFirst() instanceof Number ? formatType(text) : text);
    addFunctions("->", this::castValue);
    addOperator("like", (pattern, text) -> new LikePattern(pattern, false, false).matches(text));
    addOperator("glob", (pattern, text) -> new LikePattern(pattern, true, false).matches(text));
    addOperator("regexp", this::containsMatch);
  }

  Set<String> getNames() {
    return bodies.keySet();
  }

  /** Sets the session's settings and process id, and the deadline for the next query. */
  void setContext(Map<String, String> settings, int processId, Deadline deadline) {
    this.processId = processId;
    this.settings = settings;
    this.deadline = deadline;
  }

  @Nullable Object callFunction(String name, List<@Nullable Object> arguments) {
    if (deadline.isExpired()) {
      throw new CancellationException();
    }
    Object first = arguments.isEmpty() ? "" : arguments.getFirst();
    return first == null
        ? null
        : Objects.requireNonNull(bodies.get(name)).computeValue(first.toString(), arguments);
  }

  private void addFunctions(String names, Body body) {
    CatalogTranslator.splitWords(names).forEach(name -> bodies.put(name, body));
  }

  private void addOperator(String name, BiPredicate<String, String> matcher) {
    addFunctions(
        name,
        (pattern, arguments) -> {
          if (arguments.size() > 2 && !"\\".equals(arguments.get(2))) {
            throw new IllegalArgumentException("ESCAPE must be a backslash");
          }
          Object text = arguments.get(1);
          return text == null ? null : matcher.test(pattern, text.toString());
        });
  }

  private boolean containsMatch(String pattern, String text) {
    return BoundedRegex.compilePattern(pattern, text.length())
        .matcher(new TimedText(text, deadline))
        .find();
  }

  /** SQLite's division by zero gives NULL. */
  private void addDivision(
      String name, LongBinaryOperator integerOperator, DoubleBinaryOperator decimalOperator) {
    addFunctions(
        name,
        (dividendText, arguments) -> {
          Object divisor = arguments.getLast();
          return divisor == null
              ? null
              : divideNumbers(
                  parseNumber(dividendText),
                  parseNumber(divisor.toString()),
                  integerOperator,
                  decimalOperator);
        });
  }

  private static Number divideNumbers(
      Number dividend,
      Number divisor,
      LongBinaryOperator integerOperator,
      DoubleBinaryOperator decimalOperator) {
    if (divisor.doubleValue() == 0) {
      throw new ArithmeticException(DIVISION_BY_ZERO);
    }
    if (dividend instanceof Double || divisor instanceof Double) {
      return decimalOperator.applyAsDouble(dividend.doubleValue(), divisor.doubleValue());
    }
    return integerOperator.applyAsLong(dividend.longValue(), divisor.longValue());
  }

  private static Number parseNumber(String paddedText) {
    String text = paddedText.strip();
    return text.matches("[+-]?\\d+") ? (Number) Long.valueOf(text) : (Number) Double.valueOf(text);
  }

  private static String joinParts(List<String> parts, String separator) {
    if ((parts.size() - 1L) * separator.length() > CatalogDatabase.MAX_VALUE_BYTES) {
      throw new IllegalArgumentException(
          "the text would exceed " + CatalogDatabase.MAX_VALUE_BYTES + " bytes");
    }
    return String.join(separator, parts);
  }

  private static @Nullable String trimText(String text, List<@Nullable Object> arguments) {
    Object trimmed = arguments.size() > 1 ? arguments.get(1) : " ";
    if (trimmed == null) {
      return null;
    }
    String characters = trimmed.toString();
    int[] rest =
        text.codePoints().dropWhile(codePoint -> characters.indexOf(codePoint) >= 0).toArray();
    int length = rest.length;
    while (length > 0 && characters.indexOf(rest[length - 1]) >= 0) {
      length--;
    }
    return new String(rest, 0, length);
  }

  private @Nullable String replaceText(String text, List<@Nullable Object> arguments) {
    Object target = arguments.get(1);
    Object replacement = arguments.get(2);
    if (target == null || replacement == null) {
      return null;
    }
    return target.equals("")
        ? text
        : joinParts(
            List.of(
                Pattern.compile(target.toString(), Pattern.LITERAL)
                    .split(new TimedText(text, deadline), -1)),
            replacement.toString());
  }

  private @Nullable Object castValue(String text, List<@Nullable Object> arguments) {
    Object value = arguments.getFirst();
    return switch (String.valueOf(arguments.get(1))) {
      case "regclass" -> value instanceof Number ? value : findTableOid(text);
      case "regtype" -> value instanceof Number ? formatType(text) : findTypeOid(text);
      case "regproc" -> value;
      case "oid", "int", "int2", "int4", "int8", "smallint", "integer", "bigint" ->
          Long.valueOf(text);
      case "bool", "boolean" -> PostgresType.parseBoolean(text);
      case "text", "name", "char", "varchar" -> text;
      default -> throw new IllegalArgumentException("no such type: " + arguments.get(1));
    };
  }

  private @Nullable Long findTableOid(String qualifiedName) {
    Token name = Lexer.splitStatements(qualifiedName).getFirst().tokens().getLast();
    for (int index = 0; index < layout.tables().size(); index++) {
      if (layout.tables().get(index).name().equals(name.value())) {
        return (long) FIRST_TABLE_OID + index;
      }
    }
    if (name.kind() == Token.Kind.NUMBER) {
      return Long.valueOf(name.value());
    }
    return name.value().equals("pg_class") ? CLASS_CATALOG_OID : null;
  }

  /** Like PostgreSQL, returns the number of an {@code oid} that no table has. */
  private String formatTableName(String oid) {
    long number = Long.parseLong(oid);
    if (number >= FIRST_TABLE_OID && number < FIRST_TABLE_OID + layout.tables().size()) {
      return quoteName(layout.tables().get((int) (number - FIRST_TABLE_OID)).name());
    }
    return number == CLASS_CATALOG_OID ? "pg_class" : number == 0 ? "-" : oid;
  }

  private @Nullable String describeColumn(String tableOid, @Nullable Object number) {
    Column column =
        layout
            .tables()
            .get(Integer.parseInt(tableOid) - FIRST_TABLE_OID)
            .columns()
            .get(Integer.parseInt(String.valueOf(number)) - 1);
    String description =
        (column.local() ? "Local key: NULL in the rows of other archives. " : "")
            + (column.referencedTable() == null
                ? ""
                : "References " + column.referencedTable() + ".");
    return description.isEmpty() ? null : description.strip();
  }

  private static @Nullable String formatType(String oid) {
    PostgresType type = PostgresType.findType(Integer.parseInt(oid));
    return type == null ? null : type.getSqlName();
  }

  private static @Nullable Integer findTypeOid(String name) {
    return Arrays.stream(PostgresType.values())
        .filter(
            type -> name.equalsIgnoreCase(type.name()) || name.equalsIgnoreCase(type.getSqlName()))
        .map(PostgresType::getOid)
        .findAny()
        .orElse(null);
  }

  private static String listSeries(String firstText, List<@Nullable Object> arguments) {
    int first = Integer.parseInt(firstText);
    int last = Integer.parseInt(String.valueOf(arguments.getLast()));
    if (arguments.size() != 2 || (long) last - first >= MAX_SERIES_LENGTH) {
      throw new IllegalArgumentException(
          "generate_series takes two bounds, for at most " + MAX_SERIES_LENGTH + " values");
    }
    return Arrays.toString(IntStream.rangeClosed(first, last).toArray());
  }

  private static String quoteName(String name) {
    return name.matches("[a-z_][a-z0-9_]*") ? name : '"' + name.replace("\"", "\"\"") + '"';
  }

  /** An array is JSON, unless it comes from a literal or a parameter. */
  private String convertArray(String array) {
    return array.startsWith("[") ? array : Json.MAPPER.valueToTree(splitArray(array)).toString();
  }

  private List<String> splitArray(String array) {
    return Pattern.compile("\"((?:[^\"\\\\]|\\\\.)*+)\"|[^,{}\\[\\]\"]+")
        .matcher(new TimedText(array, deadline))
        .results()
        .map(
            element ->
                element.group(1) == null
                    ? element.group().strip()
                    : element.group(1).replaceAll("\\\\(.)", "$1"))
        .toList();
  }
}
