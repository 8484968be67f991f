package org.peerquery.conformance.cycles;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.peerquery.conformance.cycles.CyclePeer.Shape;

/**
 * The {@code FROM} and {@code WHERE} clauses of a rule or query over one peer. The letter has the
 * alias {@code l}, and a person the first letter of the role.
 */
final class CycleBody {
  /** The role that matches every party of a letter. */
  static final String ANY_ROLE = "party";

  static final String INNER = "JOIN";
  static final String LEFT = "LEFT JOIN";

  private final CyclePeer peer;
  private final String qualifier;
  private final String usedExpressions;
  private final StringBuilder tables = new StringBuilder();
  private final List<String> conditions = new ArrayList<>();

  /**
   * Starts empty clauses.
   *
   * @param qualifier the text before each table name
   * @param usedExpressions an attribute is joined only if its expression occurs in this text
   */
  CycleBody(CyclePeer peer, String qualifier, String usedExpressions) {
    this.peer = peer;
    this.qualifier = qualifier;
    this.usedExpressions = usedExpressions;
  }

  /** Returns the expressions for the letter's {@code id}, {@code shelf} and {@code title}. */
  static Map<String, String> getLetterFields(CyclePeer peer) {
    return switch (peer.shape()) {
      case EAV -> Map.of("id", "l.id", "shelf", "lshelf.txt", "title", "ltitle.txt");
      case SHEET, SHELFMARK -> Map.of("id", "l.shelf", "shelf", "l.shelf", "title", "l.title");
      default -> Map.of("id", "l.id", "shelf", "l.shelf", "title", "l.title");
    };
  }

  /** Returns the expressions for a person's fields, {@code id}, {@code row} and {@code role}. */
  static Map<String, String> getPersonFields(CyclePeer peer, String role) {
    String alias = peer.shape() == Shape.FLAT ? "l" : role.substring(0, 1);
    Map<String, String> fields = new HashMap<>();
    for (String field : peer.listPersonFields()) {
      fields.put(
          field,
          switch (peer.shape()) {
            case FLAT -> "l." + role + "_" + field;
            case EAV -> alias + field + "." + peer.getValueColumn(field);
            default -> alias + "." + field;
          });
    }
    fields.put("row", alias + ".*");
    fields.put(
        "id",
        switch (peer.shape()) {
          case SHEET -> alias + ".*";
          case AUTHORITY -> alias + ".gnd";
          default -> alias + ".id";
        });
    boolean hasLink = peer.shape() == Shape.JUNCTION || peer.shape() == Shape.EAV;
    String termAlias = hasLink ? "k" + alias : alias;
    fields.put(
        "role",
        peer.hasCodeTable() ? "t" + termAlias + ".label" : termAlias + "." + peer.getTermColumn());
    return fields;
  }

  /** Starts at the letters, and reads their attributes with {@code attributeJoin}. */
  CycleBody readLetters(String attributeJoin) {
    tables.append(qualifier).append(peer.shape() == Shape.EAV ? "item l" : "letter l");
    if (peer.shape() == Shape.EAV) {
      conditions.add("l.kind = 'letter'");
      joinAttributes("l", List.of("shelf", "title"), attributeJoin);
    }
    if (peer.hasFeature(Feature.DEFAULTS)) {
      conditions.add("l.suppressed = 0");
    }
    return this;
  }

  /** Starts at the table of persons, which the shapes FLAT and SHEET lack. */
  CycleBody readPersons(String role, String attributeJoin) {
    String alias = role.substring(0, 1);
    tables.append(qualifier).append(peer.shape() == Shape.EAV ? "item " : "person ").append(alias);
    if (peer.shape() == Shape.EAV) {
      conditions.add(alias + ".kind = 'person'");
      joinAttributes(alias, peer.listPersonFields(), attributeJoin);
    }
    return this;
  }

  /** Joins the letter's persons in {@code role}. */
  CycleBody joinPersons(String role, String join, String attributeJoin) {
    String alias = role.substring(0, 1);
    String link = "k" + alias;
    switch (peer.shape()) {
      case FLAT -> {}
      case SHEET -> joinByTerm(join, "letter", alias, "shelf = l.shelf", role);
      case SHELFMARK -> joinByTerm(join, "person", alias, "shelf = l.shelf", role);
      case COLUMNS -> joinTable(join, "person", alias, "id = l." + role + "_id");
      case AUTHORITY -> joinTable(join, "person", alias, "gnd = l." + role + "_gnd");
      case JUNCTION -> {
        joinByTerm(join, "link", link, "letter_id = l.id", role);
        joinTable(join, "person", alias, "id = " + link + ".person_id");
      }
      case EAV -> {
        joinByTerm(join, "val", link, "item_id = l.id", role);
        joinTable(join, "item", alias, "id = " + link + ".ref_id");
        joinAttributes(alias, peer.listPersonFields(), attributeJoin);
      }
    }
    return this;
  }

  /** Keeps the rows of a SHEET whose own party has {@code role}. */
  CycleBody filterRole(String role) {
    if (!role.equals(ANY_ROLE)) {
      addCondition("l." + peer.getTermColumn() + " = " + peer.formatTerm(role));
    } else if (peer.hasCodeTable()) {
      joinTable(INNER, "term", "tp", "id = l." + peer.getTermColumn());
    }
    return this;
  }

  void addCondition(String condition) {
    conditions.add(condition);
  }

  String formatClauses() {
    return " FROM "
        + tables
        + (conditions.isEmpty() ? "" : " WHERE " + String.join(" AND ", conditions));
  }

  private void joinAttributes(String alias, List<String> fields, String join) {
    for (String field : fields) {
      if (usedExpressions.contains(alias + field + ".")) {
        joinByTerm(join, "val", alias + field, "item_id = " + alias + ".id", field);
      }
    }
  }

  /** An inner join looks {@code term} up in the code table; a left join compares its number. */
  private void joinByTerm(String join, String table, String alias, String equality, String term) {
    String column = alias + "." + peer.getTermColumn();
    boolean isAnyRole = term.equals(ANY_ROLE);
    boolean joinsCodeTable = peer.hasCodeTable() && (isAnyRole || join.equals(INNER));
    joinTable(join, table, alias, equality);
    if (joinsCodeTable) {
      joinTable(join, "term", "t" + alias, "id = " + column);
    }
    if (!isAnyRole) {
      tables.append(
          joinsCodeTable
              ? " AND t%s.label = '%s'".formatted(alias, term)
              : " AND %s = %s".formatted(column, peer.formatTerm(term)));
    }
  }

  private void joinTable(String join, String table, String alias, String equality) {
    tables.append(" %s %s%s %s ON %s.%s".formatted(join, qualifier, table, alias, alias, equality));
  }
}
