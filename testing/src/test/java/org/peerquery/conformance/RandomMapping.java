package org.peerquery.conformance;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.conformance.RandomBody.LocalColumn;
import org.peerquery.conformance.RandomBody.SharedColumn;

/**
 * Writes one random mapping. Each output is on its own line, which {@link CaseShrinker} can delete.
 */
final class RandomMapping {
  private final Choices choices;
  private final String source;
  private final List<RandomTable> sourceTables;
  private final String target;
  private final List<RandomTable> targetTables;
  private final RandomDeclarations targetDeclarations;

  /** The attribute whose columns receive keys instead of values in this mapping, if any. */
  private final @Nullable Attribute keyedAttribute;

  RandomMapping(
      Choices choices,
      String source,
      List<RandomTable> sourceTables,
      String target,
      List<RandomTable> targetTables,
      RandomDeclarations targetDeclarations) {
    this.choices = choices;
    this.source = source;
    this.sourceTables = sourceTables;
    this.target = target;
    this.targetTables = targetTables;
    this.targetDeclarations = targetDeclarations;
    this.keyedAttribute =
        choices.drawChance(10) ? choices.drawOne(targetTables.getFirst().attributes()) : null;
  }

  String generateSql(boolean networkScope) {
    List<String> rules = new ArrayList<>();
    List<RandomTable> filledTables =
        choices.drawSome(
            targetTables, choices.drawChance(75) ? targetTables.size() : choices.drawBetween(1, 2));
    if (choices.drawChance(50)) {
      filledTables.forEach(table -> rules.add(generateTableRule(table)));
    } else {
      // The rules split the rows of one join, and keys link the parts.
      RandomBody body =
          generateBody(
              sourceTables.getFirst(),
              sourceTables.size() == 1 && choices.drawChance(85) ? 0 : choices.drawBetween(1, 2));
      Map<String, String> keys = new HashMap<>();
      filledTables.forEach(table -> rules.add(generateRule(table, body, keys, false)));
    }
    if (choices.drawChance(15)) {
      rules.add(generateTableRule(choices.drawOne(targetTables)));
    }
    if (RandomDeclarations.IS_ENABLED && choices.drawChance(25)) {
      rules.addFirst(choices.drawOne("SET KEYS BY VALUE;\n", "SET KEYS BY ROW;\n"));
    }
    return (networkScope ? "SET JOIN SCOPE NETWORK;\n" : "") + String.join("", rules);
  }

  /** Fills {@code table} from the source table of the same name, if there is one. */
  private String generateTableRule(RandomTable table) {
    RandomTable first =
        sourceTables.stream()
            .filter(candidate -> candidate.name().equals(table.name()))
            .findFirst()
            .orElseGet(() -> choices.drawOne(sourceTables));
    return generateRule(
        table,
        generateBody(first, choices.drawChance(70) ? 0 : choices.drawBetween(1, 2)),
        new HashMap<>(),
        true);
  }

  private RandomBody generateBody(RandomTable first, int joinCount) {
    return new RandomBody(choices, sourceTables, first, joinCount, source + ".");
  }

  /**
   * {@code keys} holds the key expression for each target table, and grows as the rule needs more.
   */
  private String generateRule(
      RandomTable table, RandomBody body, Map<String, String> keys, boolean prefersIds) {
    boolean storedOnly = choices.drawChance(7);
    Map<String, String> outputs = new LinkedHashMap<>();
    table
        .keyColumns()
        .forEach(
            (column, referenced) -> {
              if (targetDeclarations.referencesCodeTable(table, column) && choices.drawChance(60)) {
                outputs.put(column, generateCode(body));
              } else if (choices.drawChance(93)) {
                outputs.put(
                    column,
                    keys.computeIfAbsent(
                        column.equals(table.name() + "_id") ? column : referenced,
                        _ -> generateKey(body, referenced, prefersIds)));
              }
            });
    for (Attribute attribute : table.attributes()) {
      String value =
          attribute == keyedAttribute
              ? keys.computeIfAbsent(attribute.name(), _ -> generateKey(body, "letter", prefersIds))
              : generateOutput(body, attribute, storedOnly);
      if (value != null) {
        outputs.put(attribute.getColumnName(), value);
      }
    }
    if (outputs.isEmpty()) {
      return table.attributes().isEmpty()
          ? generateRule(table, body, keys, prefersIds)
          : generateConstantRule(table, body);
    }
    String select = formatSelect(outputs, body, storedOnly, 17);
    String union =
        choices.drawChance(6)
            ? "\nUNION "
                + formatSelect(replaceOneOutput(outputs, table, body), body, false, 100)
                    .replace('\n', ' ')
            : storedOnly ? "" : generateOnlyBranch(select, outputs, table);
    return "INSERT INTO %s.%s (%s)\n%s%s\n;\n"
        .formatted(target, table.name(), String.join(", ", outputs.keySet()), select, union);
  }

  /** Sometimes repeats {@code select} as an {@code ONLY} branch with a literal in one column. */
  private static String generateOnlyBranch(
      String select, Map<String, String> outputs, RandomTable table) {
    // A generator of its own keeps the rest of each seed's network.
    Choices ownChoices = new Choices(select.hashCode());
    if (table.attributes().isEmpty() || !ownChoices.drawChance(8)) {
      return "";
    }
    Attribute attribute = ownChoices.drawOne(table.attributes());
    String alias = " AS " + attribute.getColumnName() + "\n";
    String output = " " + outputs.get(attribute.getColumnName()) + alias;
    return "\nUNION "
        + select
            .replace(output, " " + ownChoices.drawOne(attribute.literals) + alias)
            .replace("\nFROM ", "\nFROM ONLY ")
            .replace('\n', ' ');
  }

  /** Returns a literal or a {@code CASE} that yields an id of a code table. */
  private String generateCode(RandomBody body) {
    String code = choices.drawOne("1", "2", "3");
    return choices.drawSome(body.listSharedColumns(), choices.drawBetween(0, 1)).stream()
        .map(
            column ->
                "CASE %s WHEN %s THEN %s ELSE 1 END"
                    .formatted(column.sql(), choices.drawOne(column.attribute().literals), code))
        .findFirst()
        .orElse(code);
  }

  private String generateConstantRule(RandomTable table, RandomBody body) {
    Attribute attribute = choices.drawOne(table.attributes());
    return "INSERT INTO %s.%s (%s)\nSELECT %s%s\n;\n"
        .formatted(
            target,
            table.name(),
            attribute.getColumnName(),
            choices.drawOne(attribute.literals),
            body.formatClauses(false, List.of()));
  }

  private Map<String, String> replaceOneOutput(
      Map<String, String> outputs, RandomTable table, RandomBody body) {
    Map<String, String> changed = new LinkedHashMap<>(outputs);
    for (Attribute attribute : choices.drawSome(table.attributes(), 1)) {
      changed.replace(
          attribute.getColumnName(),
          Objects.requireNonNullElse(generateOutput(body, attribute, false), "NULL"));
    }
    return changed;
  }

  private String formatSelect(
      Map<String, String> outputs, RandomBody body, boolean storedOnly, int filterPercent) {
    return outputs.entrySet().stream()
            .map(output -> output.getValue() + " AS " + output.getKey())
            .collect(Collectors.joining("\n, ", "SELECT ", ""))
        + body.formatClauses(
            storedOnly,
            choices.drawChance(filterPercent) ? List.of(body.generateCondition()) : List.of());
  }

  private @Nullable String generateOutput(
      RandomBody body, Attribute attribute, boolean storedOnly) {
    String value = body.generateValue(attribute);
    if (choices.drawChance(storedOnly ? 25 : value == null ? 12 : 2)) {
      return choices.drawOne(attribute.literals);
    }
    if (attribute.isText() && choices.drawChance(value == null ? 20 : 3)) {
      List<String> options = new ArrayList<>();
      body.listSharedColumns().stream()
          .filter(column -> column.attribute().isText())
          .forEach(column -> options.add(column.sql()));
      choices
          .drawSome(body.listLocalColumns(), 1)
          .forEach(column -> options.add("'gnd:' || " + column.sql()));
      value = options.isEmpty() ? value : choices.drawOne(options);
    }
    if (value == null || choices.drawChance(7)) {
      return null;
    }
    if (attribute.isText() && choices.drawChance(storedOnly ? 30 : 2)) {
      return body.generateOneWayCall(value);
    }
    return !value.contains(" ") && choices.drawChance(4)
        ? "NULLIF(" + value + ", " + choices.drawOne(attribute.literals) + ")"
        : value;
  }

  /**
   * Each label names the kinds of its arguments, because all uses of a label must agree on them.
   */
  private String generateKey(RandomBody body, String referenced, boolean prefersIds) {
    List<LocalColumn> local = body.listLocalColumns();
    List<LocalColumn> matching =
        local.stream().filter(column -> column.table().equals(referenced)).toList();
    List<SharedColumn> shared = body.listSharedColumns();
    String prefix = choices.drawChance(92) ? referenced : "other";
    if (!matching.isEmpty() && choices.drawChance(prefersIds ? 90 : 55)) {
      return "MAKE_KEY('%s', %s)"
          .formatted(
              prefix,
              choices.drawChance(70) ? matching.getFirst().sql() : choices.drawOne(matching).sql());
    }
    if (!local.isEmpty() && choices.drawChance(25)) {
      List<LocalColumn> arguments = choices.drawSome(local, choices.drawChance(80) ? 1 : 2);
      return "MAKE_KEY('%s%s', %s)"
          .formatted(
              prefix,
              arguments.size() == 1 ? "" : "_pair",
              arguments.stream().map(LocalColumn::sql).collect(Collectors.joining(", ")));
    }
    if (!shared.isEmpty() && choices.drawChance(35)) {
      List<SharedColumn> arguments = choices.drawSome(shared, choices.drawChance(80) ? 1 : 2);
      return "MAKE_KEY('%s_by_%s', %s)"
          .formatted(
              prefix,
              arguments.stream()
                  .map(column -> column.attribute().getColumnName())
                  .collect(Collectors.joining("_")),
              arguments.stream().map(SharedColumn::sql).collect(Collectors.joining(", ")));
    }
    RandomBody.Entry entry = choices.drawOne(body.getEntries());
    return "MAKE_KEY('%s_row_%s', %s.*)".formatted(prefix, entry.table().name(), entry.alias());
  }
}
