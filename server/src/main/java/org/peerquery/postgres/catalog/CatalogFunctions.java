package org.peerquery.postgres.catalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Column;
import org.peerquery.model.Deadline;
import org.peerquery.model.Json;
import org.peerquery.model.Layout;
import org.peerquery.postgres.protocol.PostgresException;

/** PostgreSQL's functions on one layout's catalogs, with their signatures. Not thread-safe. */
final class CatalogFunctions {
  /** PostgreSQL would choose an overload that is missing here for a quoted last argument. */
  private static final Set<String> NAMES_WITH_MISSING_OVERLOAD = Set.of("abs", "substring");

  interface Body {
    @Nullable Object computeValue(FunctionCall call);
  }

  /** {@code parameterTypes} is null if the result does not depend on the arguments' types. */
  private record Signature(@Nullable List<CatalogType> parameterTypes, CatalogType resultType) {}

  private record Definition(List<Signature> signatures, Body body) {}

  private final Layout layout;
  private final Map<String, Definition> definitions = new HashMap<>();
  private Map<String, String> settings = Map.of();
  private int processId;

  /** The initial one covers the calls that fill the catalogs. */
  private Deadline deadline = Deadline.afterMillis(Integer.MAX_VALUE);

  CatalogFunctions(String peer, Layout layout) {
    this.layout = layout;
    Casts casts = new Casts(layout);
    ValueFunctions.addFunctions(this, casts);
    addStrict("current_database current_catalog", ": text", _ -> peer);
    addStrict("pg_get_userbyid", "oid: text", _ -> peer);
    addStrict("current_schema", ": text", _ -> "public");
    addStrict(
        "current_schemas",
        "bool: text_array",
        call -> call.getLong(0) == 1 ? "[\"pg_catalog\",\"public\"]" : "[\"public\"]");
    addStrict("current_user session_user", ": text", _ -> settings.get("session_authorization"));
    addStrict(
        "current_setting", "text: text | text bool: text", call -> settings.get(call.getText(0)));
    addStrict("list_settings", "", _ -> Json.MAPPER.valueToTree(settings).toString());
    addStrict("version", ": text", _ -> "PostgreSQL " + settings.get("server_version"));
    addStrict("pg_backend_pid", ": int", _ -> processId);
    addStrict("pg_encoding_to_char", "int: text", _ -> "UTF8");
    addStrict(
        "pg_table_is_visible pg_type_is_visible pg_collation_is_visible", "oid: bool", _ -> true);
    addStrict("pg_is_in_recovery", ": bool", _ -> false);
    addStrict(
        "has_table_privilege has_schema_privilege has_database_privilege",
        "*: bool",
        call ->
            String.valueOf(call.arguments().getLast()).matches("(?i).*(select|usage|connect).*"));
    // A peer has no sizes, defaults, options or privileges for these to describe.
    addLenient(
        """
        obj_description shobj_description pg_get_expr pg_get_partkeydef pg_get_serial_sequence
        pg_size_pretty pg_tablespace_location pg_get_constraintdef pg_get_indexdef""",
        "*: text",
        _ -> null);
    addLenient(
        "pg_table_size pg_relation_size pg_total_relation_size pg_database_size",
        "*: int8",
        _ -> null);
    addLenient(
        "format_type",
        "oid int: text",
        call -> call.isNull(0) ? null : Casts.formatType(call.getLong(0)));
    addStrict("col_description", "oid int8: text", this::describeColumn);
    addStrict("to_regclass", "text: regclass", call -> casts.findTableOid(call.getText(0)));
    addStrict("to_regtype", "text: regtype", call -> Casts.findTypeOid(call.getText(0)));
    addStrict("quote_ident", "text: text", call -> Casts.quoteName(call.getText(0)));
  }

  static PostgresException createUnknownFunction(String name, List<Operand> arguments) {
    return SystemCatalog.createUnsupported(
        arguments.stream()
            .map(argument -> argument.type().getSqlName())
            .collect(Collectors.joining(", ", "no such function: " + name + "(", ")")));
  }

  /** Like {@link #addLenient}, for functions that give NULL if an argument is NULL. */
  void addStrict(String names, String signatures, Body body) {
    addLenient(
        names,
        signatures,
        call -> call.arguments().contains(null) ? null : body.computeValue(call));
  }

  /**
   * @param signatures the overloads, as in {@code "text: text | text int: text"}, with {@code *}
   *     for any arguments; empty for a function that clients cannot call
   */
  void addLenient(String names, String signatures, Body body) {
    Definition definition =
        new Definition(
            Stream.of(signatures.split("\\|", -1))
                .filter(text -> !text.isEmpty())
                .map(CatalogFunctions::parseSignature)
                .toList(),
            body);
    CatalogTranslator.splitWords(names).forEach(name -> definitions.put(name, definition));
  }

  Set<String> getNames() {
    return definitions.keySet();
  }

  /** Sets the session's settings and process id, and the deadline for the next query. */
  void setContext(Map<String, String> settings, int processId, Deadline deadline) {
    this.processId = processId;
    this.settings = settings;
    this.deadline = deadline;
  }

  /** Returns a call of the first overload to which {@code arguments} convert. */
  Operand createCall(String name, List<Operand> arguments) {
    Definition definition = definitions.get(name);
    if (definition == null
        || (NAMES_WITH_MISSING_OVERLOAD.contains(name)
            && !arguments.isEmpty()
            && arguments.getLast().type() == CatalogType.UNKNOWN)) {
      throw createUnknownFunction(name, arguments);
    }
    for (Signature signature : definition.signatures()) {
      List<CatalogType> types =
          Objects.requireNonNullElse(
              signature.parameterTypes(), arguments.stream().map(Operand::type).toList());
      if (types.size() == arguments.size()
          && IntStream.range(0, types.size())
              .allMatch(index -> arguments.get(index).type().convertsTo(types.get(index)))) {
        List<Operand> converted = new ArrayList<>();
        arguments.forEach(each -> converted.add(each.convertTo(types.get(converted.size()))));
        return Operand.createCall(name, signature.resultType(), converted.toArray(Operand[]::new));
      }
    }
    throw createUnknownFunction(name, arguments);
  }

  @Nullable Object callFunction(String name, List<@Nullable Object> arguments) {
    if (deadline.isExpired()) {
      throw new CancellationException();
    }
    return Objects.requireNonNull(definitions.get(name))
        .body()
        .computeValue(new FunctionCall(arguments, deadline));
  }

  private static Signature parseSignature(String text) {
    String[] parts = text.split(":", -1);
    String parameters = parts[0].strip();
    return new Signature(
        parameters.equals("*")
            ? null
            : Stream.of(parameters.split(" ", -1))
                .filter(name -> !name.isEmpty())
                .map(CatalogType::parseName)
                .toList(),
        CatalogType.parseName(parts[1].strip()));
  }

  private @Nullable String describeColumn(FunctionCall call) {
    Column column =
        layout
            .tables()
            .get((int) call.getLong(0) - Casts.FIRST_TABLE_OID)
            .columns()
            .get((int) call.getLong(1) - 1);
    String description =
        (column.local() ? "Local key: NULL in the rows of other archives. " : "")
            + (column.referencedTable() == null
                ? ""
                : "References " + column.referencedTable() + ".");
    return description.isEmpty() ? null : description.strip();
  }
}
