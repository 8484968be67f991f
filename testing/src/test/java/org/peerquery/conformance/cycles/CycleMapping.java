package org.peerquery.conformance.cycles;

import static java.util.stream.Collectors.joining;
import static org.peerquery.conformance.cycles.CycleBody.ANY_ROLE;
import static org.peerquery.conformance.cycles.CycleBody.INNER;
import static org.peerquery.conformance.cycles.CycleBody.LEFT;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.peerquery.conformance.cycles.CyclePeer.Shape;

/** Writes the rules from one peer of a cycle to another. */
final class CycleMapping {
  /** What the key of a person is made from. */
  enum PersonKey {
    PK,
    IDENTIFIER,
    NAME,
    /** The letter and the role. */
    ROLE,
    ROW
  }

  /** How the rules treat a part that a record may lack. */
  enum JoinStyle {
    INNER,
    LEFT,
    /** A full rule with inner joins, beside fallback rules with fewer columns. */
    FALLBACK
  }

  record Style(PersonKey personKey, JoinStyle joinStyle, Set<Feature> features) {}

  private final CyclePeer source;
  private final CyclePeer target;
  private final Style style;
  private final String join;
  private final Map<String, String> letter;
  private final String letterKey;

  /** The distinct selects for each {@code INSERT INTO} clause. */
  private final Map<String, Set<String>> selects = new LinkedHashMap<>();

  private CycleMapping(CyclePeer source, CyclePeer target, Style style) {
    this.source = source;
    this.target = target;
    this.style = style;
    this.join = style.joinStyle() == JoinStyle.LEFT ? LEFT : INNER;
    this.letter = CycleBody.getLetterFields(source);
    this.letterKey =
        "MAKE_KEY('letter', "
            + letter.get(hasFeature(Feature.SHELFMARK_KEY) ? "shelf" : "id")
            + ")";
  }

  static String generateSql(CyclePeer source, CyclePeer target, Style style) {
    CycleMapping mapping = new CycleMapping(source, target, style);
    mapping.addLetterRules();
    mapping.listRoles().forEach(mapping::addPersonRules);
    return mapping.formatRules();
  }

  private List<String> listRoles() {
    return hasFeature(Feature.COPIED_ROLE)
            && source.shape().hasRoleColumn()
            && target.shape().hasRoleColumn()
        ? List.of(ANY_ROLE)
        : source.roles();
  }

  private void addLetterRules() {
    switch (target.shape()) {
      case FLAT, COLUMNS, AUTHORITY -> {
        List<String> roles = source.roles();
        if (hasFeature(Feature.RULE_PER_ROLE)) {
          roles.forEach(role -> addLetterRule(List.of(role)));
        } else {
          addLetterRule(roles);
        }
        if (style.joinStyle() == JoinStyle.FALLBACK) {
          addLetterRule(roles.subList(0, 1));
          addLetterRule(List.of());
        }
      }
      case EAV -> {
        addRule("item", createCells("id", letterKey, "kind", "'letter'"), List.of(), INNER);
        for (String field : List.of("shelf", "title")) {
          addRule(
              "val",
              createValue(letterKey, target.formatTerm(field), "txt", letter.get(field)),
              List.of(),
              INNER);
        }
      }
      case JUNCTION, SHELFMARK -> addLetterRule(List.of());
      case SHEET -> {
        if (style.joinStyle() != JoinStyle.INNER) {
          addLetterRule(List.of());
        }
      }
    }
  }

  /** Writes the letter's own columns, and those for the persons in {@code roles}. */
  private void addLetterRule(List<String> roles) {
    Map<String, String> cells =
        target.shape() == Shape.SHELFMARK || target.shape() == Shape.SHEET
            ? createCells()
            : createCells("id", letterKey);
    cells.putAll(createCells("shelf", letter.get("shelf"), "title", letter.get("title")));
    for (String role : roles) {
      switch (target.shape()) {
        case FLAT ->
            convertPerson(role).forEach((field, cell) -> cells.put(role + "_" + field, cell));
        case COLUMNS -> cells.put(role + "_id", createPersonKey(role));
        default -> cells.put(role + "_gnd", convertPerson(role).get("gnd"));
      }
    }
    addRule("letter", cells, roles, join);
  }

  private void addPersonRules(String role) {
    String key = createPersonKey(role);
    String term = formatRole(role);
    String termColumn = target.getTermColumn();
    List<String> roles = List.of(role);
    switch (target.shape()) {
      case FLAT -> {}
      case SHEET -> {
        Map<String, String> cells =
            createCells(
                "shelf", letter.get("shelf"), "title", letter.get("title"), termColumn, term);
        listPersonRows(cells, role).forEach(row -> addRule("letter", row, roles, INNER));
      }
      case SHELFMARK -> {
        Map<String, String> cells =
            createCells("id", key, "shelf", letter.get("shelf"), termColumn, term);
        listPersonRows(cells, role).forEach(row -> addRule("person", row, roles, INNER));
      }
      case COLUMNS, JUNCTION ->
          listPersonRows(createCells("id", key), role)
              .forEach(row -> addEntityRule("person", row, role));
      case AUTHORITY -> addEntityRule("person", convertPerson(role), role);
      case EAV -> {
        addEntityRule("item", createCells("id", key, "kind", "'person'"), role);
        addRule("val", createValue(letterKey, term, "ref_id", key), roles, INNER);
        convertPerson(role)
            .forEach(
                (field, cell) ->
                    addEntityRule(
                        "val",
                        createValue(
                            key, target.formatTerm(field), target.getValueColumn(field), cell),
                        role));
      }
    }
    if (target.shape() == Shape.JUNCTION) {
      addRule(
          "link",
          createCells("letter_id", letterKey, termColumn, term, "person_id", key),
          roles,
          INNER);
    }
  }

  /** Extends {@code cells} by all of a person's fields, and for a fallback rule by the name. */
  private List<Map<String, String>> listPersonRows(Map<String, String> cells, String role) {
    Map<String, String> full = new LinkedHashMap<>(cells);
    full.putAll(convertPerson(role));
    Map<String, String> fallback = new LinkedHashMap<>(full);
    fallback.keySet().removeAll(List.of("gnd", "sex"));
    return style.joinStyle() == JoinStyle.FALLBACK ? List.of(full, fallback) : List.of(full);
  }

  private Map<String, String> convertPerson(String role) {
    Map<String, String> converted =
        source.encoding().convertFields(CycleBody.getPersonFields(source, role), target.encoding());
    Map<String, String> cells = createCells();
    target.listPersonFields().forEach(field -> cells.put(field, converted.get(field)));
    if (hasFeature(Feature.LOSSY) && target.shape() != Shape.AUTHORITY) {
      cells.remove("gnd");
    }
    return cells;
  }

  private String createPersonKey(String role) {
    Map<String, String> fields = CycleBody.getPersonFields(source, role);
    String arguments =
        switch (style.personKey()) {
          case PK -> fields.get("id");
          case ROW -> fields.get("row");
          case IDENTIFIER -> fields.get("gnd");
          case NAME -> source.listNameFields().stream().map(fields::get).collect(joining(", "));
          case ROLE ->
              letter.get("id")
                  + ", "
                  + (role.equals(ANY_ROLE) ? fields.get("role") : "'" + role + "'");
        };
    boolean isLetterRow = Set.of("l.id", "l.*").contains(arguments);
    return "MAKE_KEY('%s', %s)".formatted(isLetterRow ? role : "person", arguments);
  }

  /** Returns the expression for the target's role column. */
  private String formatRole(String role) {
    if (!role.equals(ANY_ROLE)) {
      return target.formatTerm(role);
    }
    String label = CycleBody.getPersonFields(source, role).get("role");
    return target.hasCodeTable()
        ? source.roles().stream()
            .map(term -> " WHEN '" + term + "' THEN " + target.formatTerm(term))
            .collect(joining("", "CASE " + label, " END"))
        : label;
  }

  /** Adds a rule for a person, which reads the letter only where its key or style needs that. */
  private void addEntityRule(String table, Map<String, String> cells, String role) {
    if (hasFeature(Feature.PARENT_JOIN)
        || source.shape() == Shape.FLAT
        || source.shape() == Shape.SHEET
        || (style.personKey() == PersonKey.ROLE && target.shape() != Shape.AUTHORITY)) {
      addRule(table, cells, List.of(role), INNER);
    } else if (role.equals(listRoles().getFirst())) {
      String outputs = String.join(", ", cells.values());
      addSelect(table, cells, outputs, createBody(outputs).readPersons(role, join));
    }
  }

  /** Adds a rule that starts at the letter, and joins {@code roles} with {@code roleJoin}. */
  private void addRule(
      String table, Map<String, String> cells, List<String> roles, String roleJoin) {
    String outputs = String.join(", ", cells.values());
    CycleBody body = createBody(outputs).readLetters(join);
    if (source.shape() == Shape.SHEET && roles.size() == 1 && roleJoin.equals(INNER)) {
      // The letter's row holds the party, so the rule needs no self-join.
      body.filterRole(roles.getFirst());
      outputs = outputs.replaceAll("\\b[srp]\\.", "l.");
    } else {
      roles.forEach(role -> body.joinPersons(role, roleJoin, join));
    }
    addSelect(table, cells, outputs, body);
  }

  private CycleBody createBody(String outputs) {
    return new CycleBody(source, source.name() + ".", outputs);
  }

  private void addSelect(String table, Map<String, String> cells, String outputs, CycleBody body) {
    selects
        .computeIfAbsent(
            "INSERT INTO %s.%s (%s)\n"
                .formatted(target.name(), table, String.join(", ", cells.keySet())),
            _ -> new LinkedHashSet<>())
        .add("SELECT " + outputs + body.formatClauses());
  }

  private String formatRules() {
    List<String> statements = new ArrayList<>();
    if (hasFeature(Feature.KEYS_BY_VALUE)) {
      statements.add("SET KEYS BY VALUE");
    } else if (hasFeature(Feature.KEYS_BY_ROW)) {
      statements.add("SET KEYS BY ROW");
    }
    selects.forEach(
        (insert, branches) ->
            statements.add(
                insert
                    + String.join(
                        hasFeature(Feature.UNION) ? "\nUNION " : ";\n" + insert, branches)));
    return String.join(";\n", statements) + ";\n";
  }

  private Map<String, String> createValue(String item, String term, String column, String cell) {
    return createCells("item_id", item, target.getTermColumn(), term, column, cell);
  }

  /** The arguments alternate between a target column and its expression. */
  private static Map<String, String> createCells(String... columnsAndExpressions) {
    Map<String, String> cells = new LinkedHashMap<>();
    for (int index = 0; index < columnsAndExpressions.length; index += 2) {
      cells.put(columnsAndExpressions[index], columnsAndExpressions[index + 1]);
    }
    return cells;
  }

  private boolean hasFeature(Feature feature) {
    return style.features().contains(feature);
  }
}
