package org.peerquery.generate;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.peerquery.generate.FieldStorage.ChildTable;
import org.peerquery.generate.FieldStorage.LookupTable;
import org.peerquery.generate.FieldStorage.Role;
import org.peerquery.generate.RuleWriter.RuleText;

/**
 * Chooses the rules of one mapping, and writes its SQL.
 *
 * <p>The oracle relies on two invariants. Every letter that passes keeps its sender's name, so a
 * target that is keyed by authority number also gets a {@code MAKE_KEY} row for each person. And
 * among the rows that one source letter yields, one subsumes all others.
 */
final class MappingWriter {
  private final MappingSpec mapping;
  private final MappingStyle style;
  private final PeerSchema source;
  private final PeerSchema target;

  /** A set, because senders and recipients may share a rule. */
  private final Set<RuleText> rules = new LinkedHashSet<>();

  MappingWriter(MappingSpec mapping, Profile profile, PeerSchema source, PeerSchema target) {
    this.mapping = mapping;
    this.source = source;
    this.target = target;
    style = MappingStyle.drawStyle(mapping.styleSeed(), profile);
  }

  String formatMapping() {
    List<Field> fields =
        Field.listFields(mapping.carriedFields()).stream()
            .filter(field -> field.getJoinField() == field && !field.isBiographical())
            .toList();
    addLetterRules(
        fields.stream().filter(field -> target.getStorage(field).child() == null).toList());
    for (Field field : fields) {
      FieldStorage storage = target.getStorage(field);
      for (boolean byIdentifier : listKeyChoices(field)) {
        if (storage.child() != null) {
          addChildRule(field, storage.child(), byIdentifier);
        }
        if (storage.lookup() != null) {
          addLookupRule(field, storage.lookup(), byIdentifier);
        }
      }
    }
    if (Field.BIOGRAPHY.isIn(mapping.carriedFields())) {
      addBiographyRule();
    }
    return formatRules();
  }

  private String formatRules() {
    Map<Object, List<RuleText>> statements = new LinkedHashMap<>();
    for (RuleText rule : rules) {
      statements
          .computeIfAbsent(
              style.usesUnion() && !rule.storedRowsOnly() ? rule.insert() : rule,
              _ -> new ArrayList<>())
          .add(rule);
    }
    StringJoiner sql = new StringJoiner("\n");
    if (rules.stream().anyMatch(RuleText::needsKeysByRow)) {
      sql.add("SET KEYS BY ROW;\n");
    }
    for (List<RuleText> branches : statements.values()) {
      sql.add(
          branches.stream()
              .map(RuleText::select)
              .collect(
                  Collectors.joining("\nUNION\n", branches.getFirst().insert() + "\n", ";\n")));
    }
    return sql.toString();
  }

  /** Adds the full rule, and each combination without the holder or the fallback fields. */
  private void addLetterRules(List<Field> fields) {
    int holder = source.hasField(Field.INSTITUTION) ? 0 : Field.INSTITUTION.getBit();
    int fallback = mapping.fallbackFields();
    for (int omitted : new int[] {0, fallback, holder, holder | fallback}) {
      List<Field> written = fields.stream().filter(field -> !field.isIn(omitted)).toList();
      for (boolean byIdentifier : listKeyChoices(Field.SENDER)) {
        addLetterRule(written, byIdentifier);
      }
    }
  }

  private void addLetterRule(List<Field> fields, boolean senderByIdentifier) {
    RuleWriter rule = createRule();
    rule.startAtLetter(true);
    Field.listFields(
            mapping.requiredFields() | (mapping.fallbackFields() & Field.createMask(fields)))
        .forEach(rule::requireValue);
    if (target.letterKey() != null && (target.hasChildTables() || !style.omitsOptionalColumns())) {
      rule.putLetterKey(target.letterKey(), Field.SHELFMARK);
    }
    for (Field field : fields) {
      LookupTable lookup = target.getStorage(field).lookup();
      boolean optional = field != Field.SENDER;
      if (lookup == null) {
        rule.putValues(field, optional, true);
      } else {
        rule.putLookupKey(
            lookup.referenceColumn(), field, optional, senderByIdentifier && field == Field.SENDER);
      }
    }
    if (target.suppressedColumn() != null && !style.omitsOptionalColumns()) {
      rule.putOutput(target.suppressedColumn(), "0");
    }
    rules.add(rule.finishRule(target.letterTable()));
  }

  private void addChildRule(Field field, ChildTable child, boolean byIdentifier) {
    RuleWriter rule = createRule();
    boolean combinesRoles =
        style.combinesRoles()
            && field.isName()
            && rule.treatsRolesAlike()
            && source.getStorage(field).child() != null;
    if (combinesRoles && field == Field.RECIPIENT) {
      return;
    }
    if (combinesRoles) {
      rule.getFromClause().readBothRoles();
    }
    rule.startAtField(field, style.childRulesJoinParent() || rule.needsShelfmarkJoin());
    rule.putLetterKey(child.letterColumn(), field);
    Role role = child.role();
    if (role != null) {
      rule.putOutput(
          role.column(),
          combinesRoles ? formatRoleCase(rule) : Conventions.formatLiteral(role.code()));
    }
    LookupTable lookup = target.getStorage(field).lookup();
    if (lookup == null) {
      rule.putValues(field, false, true);
    } else {
      rule.putLookupKey(lookup.referenceColumn(), field, false, byIdentifier);
    }
    if (style.testsForNull() && source.hasField(field) && source.getStorage(field).isInline()) {
      rule.requireValue(byIdentifier ? field.getIdentifierField() : field);
    }
    rules.add(rule.finishRule(child.table()));
  }

  private String formatRoleCase(RuleWriter rule) {
    return Conventions.formatCase(
        rule.getFromClause().joinOwnerRow(Field.SENDER, false)
            + "."
            + getRole(source, Field.SENDER).column(),
        List.of(getRole(source, Field.SENDER).code(), getRole(source, Field.RECIPIENT).code()),
        List.of(getRole(target, Field.SENDER).code(), getRole(target, Field.RECIPIENT).code()));
  }

  private void addLookupRule(Field field, LookupTable lookup, boolean byIdentifier) {
    RuleWriter rule = createRule();
    Field readField = field;
    if (source.hasField(field)
        && source.getStorage(field).lookup() != null
        && !style.lookupRulesJoinParent()) {
      readField = field == Field.RECIPIENT && rule.treatsRolesAlike() ? Field.SENDER : field;
      rule.getFromClause().startAtLookup(readField);
    } else {
      rule.startAtField(field, style.lookupRulesJoinParent());
    }
    if (source.hasField(readField)) {
      rule.getFromClause().joinValueRow(readField, false);
    }
    rule.putLookupKey(lookup.keyColumn(), readField, false, byIdentifier);
    rule.putValues(readField, false, !lookup.authorityKeyed());
    if (style.testsForNull() && source.hasField(field)) {
      if (byIdentifier || source.getStorage(field).isInline()) {
        rule.requireValue(byIdentifier ? readField.getIdentifierField() : readField);
      }
    }
    rules.add(rule.finishRule(lookup.table()));
  }

  private void addBiographyRule() {
    List<String> columns = new ArrayList<>(List.of(target.getBiography().identifierColumn()));
    List<String> values =
        new ArrayList<>(
            source
                .conventions()
                .formatConversion(
                    Field.SENDER_IDENTIFIER,
                    List.of("b." + source.getBiography().identifierColumn()),
                    target.conventions(),
                    style.concatenates()));
    for (Field field : Field.BIOGRAPHICAL_FIELDS) {
      columns.add(target.getStorage(field).columns().getFirst());
      values.add("b." + source.getStorage(field).columns().getFirst());
    }
    rules.add(
        new RuleText(
            "INSERT INTO %s.%s (%s)"
                .formatted(
                    target.peer(), target.getBiography().table(), String.join(", ", columns)),
            "SELECT %s\nFROM %s%s.%s b"
                .formatted(
                    String.join(", ", values),
                    mapping.storedRowsOnly() ? "ONLY " : "",
                    source.peer(),
                    source.getBiography().table()),
            mapping.storedRowsOnly(),
            false));
  }

  /** Returns the values of {@code byIdentifier} for which {@code field} needs rules. */
  private List<Boolean> listKeyChoices(Field field) {
    LookupTable lookup = target.getStorage(field).lookup();
    return lookup != null
            && lookup.authorityKeyed()
            && field.getIdentifierField().isIn(mapping.carriedFields())
        ? List.of(true, false)
        : List.of(false);
  }

  private RuleWriter createRule() {
    return new RuleWriter(mapping, style, source, target);
  }

  private static Role getRole(PeerSchema schema, Field field) {
    return Objects.requireNonNull(schema.getStorage(field).getRole());
  }
}
