package org.peerquery.generate;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.peerquery.generate.FieldStorage.ChildTable;
import org.peerquery.generate.FieldStorage.LookupTable;

/** Builds one rule of a mapping: its source tables, its keys and its converted values. */
final class RuleWriter {
  private final MappingSpec mapping;
  private final MappingStyle style;
  private final PeerSchema source;
  private final PeerSchema target;
  private final FromClause from;
  private final Map<String, String> outputs = new LinkedHashMap<>();
  private boolean storedRowsOnly;
  private boolean needsKeysByRow;

  /** A finished rule. {@code needsKeysByRow} if it makes a key from values that may repeat. */
  record RuleText(String insert, String select, boolean storedRowsOnly, boolean needsKeysByRow) {}

  RuleWriter(MappingSpec mapping, MappingStyle style, PeerSchema source, PeerSchema target) {
    this.mapping = mapping;
    this.style = style;
    this.source = source;
    this.target = target;
    from = new FromClause(source, source.peer() + ".", style.fromStyle());
    storedRowsOnly = mapping.storedRowsOnly();
  }

  FromClause getFromClause() {
    return from;
  }

  void startAtLetter(boolean appliesFilter) {
    from.startAtLetter();
    FieldCondition filter = mapping.filter();
    if (filter != null && appliesFilter) {
      Field field = filter.field();
      boolean readsTerms = readsTerms(field);
      from.addCondition(
          filter.formatSql(
              readsTerms ? from.joinTerms(field, false) : from.joinColumns(field, false),
              operand ->
                  readsTerms ? List.of(operand) : source.conventions().encodeCells(field, operand),
              Conventions::formatLiteral));
    }
  }

  /** Starts at the child table of {@code field} if possible, and else at the letter. */
  void startAtField(Field field, boolean joinsParent) {
    if (!joinsParent && source.hasField(field) && source.getStorage(field).child() != null) {
      from.joinOwnerRow(field, false);
    } else {
      startAtLetter(style.repeatsFilter());
    }
  }

  /** Tests whether the key of a letter comes from a shelfmark that its child rows do not hold. */
  boolean needsShelfmarkJoin() {
    return usesShelfmarkKeys() && !source.isKeyedByShelfmark();
  }

  void requireValue(Field field) {
    if (source.hasField(field)) {
      from.addCondition(from.joinColumns(field, false).getFirst() + " IS NOT NULL");
    }
  }

  void putOutput(String column, String expression) {
    outputs.put(column, expression);
  }

  /**
   * Writes the key of the letter. Without the letter table, a child row of {@code field} has it.
   */
  void putLetterKey(String column, Field field) {
    String argument;
    if (!from.hasLetter()) {
      ChildTable child = Objects.requireNonNull(source.getStorage(field).child());
      argument = from.joinOwnerRow(field, false) + "." + child.letterColumn();
    } else if (usesShelfmarkKeys()) {
      argument = from.joinColumns(Field.SHELFMARK, false).getFirst();
    } else {
      argument = getLetterArgument();
    }
    needsKeysByRow |= needsShelfmarkJoin();
    putOutput(column, target.isKeyedByShelfmark() ? argument : formatKey("letter", argument));
  }

  /** Writes {@code field}, and with {@code withIdentifier} its identifier if that is carried. */
  void putValues(Field field, boolean optional, boolean withIdentifier) {
    List<String> columns = target.getStorage(field).columns();
    List<String> values = formatValues(field, optional);
    for (int index = 0; index < columns.size(); index++) {
      putOutput(columns.get(index), values.get(index));
    }
    if (withIdentifier && carriesIdentifier(field)) {
      putValues(field.getIdentifierField(), optional, false);
    }
  }

  /**
   * Writes the key of the target's lookup row for {@code field}: the person's identifier if {@code
   * byIdentifier}, and else a {@code MAKE_KEY}.
   */
  void putLookupKey(String column, Field field, boolean optional, boolean byIdentifier) {
    needsKeysByRow |= byIdentifier;
    putOutput(
        column,
        byIdentifier
            ? formatValues(field.getIdentifierField(), optional).getFirst()
            : formatLookupKey(field, optional));
  }

  boolean carriesIdentifier(Field field) {
    return field.isName() && field.getIdentifierField().isIn(mapping.carriedFields());
  }

  /**
   * Tests whether senders and recipients may share a label. Otherwise a person could get, in one
   * role, an identifier that only the other role carries.
   */
  boolean treatsRolesAlike() {
    return Field.RECIPIENT.isIn(mapping.carriedFields())
        && carriesIdentifier(Field.SENDER) == carriesIdentifier(Field.RECIPIENT)
        && source.getStorage(Field.SENDER).hasSameTables(source.getStorage(Field.RECIPIENT));
  }

  RuleText finishRule(String table) {
    return new RuleText(
        "INSERT INTO %s.%s (%s)"
            .formatted(target.peer(), table, String.join(", ", outputs.keySet())),
        "SELECT " + String.join(", ", outputs.values()) + "\n" + from.formatSql(storedRowsOnly),
        storedRowsOnly,
        needsKeysByRow);
  }

  private List<String> formatValues(Field field, boolean optional) {
    if (!source.hasField(field)) {
      storedRowsOnly = true;
      return List.of(Conventions.formatLiteral(source.getHolder()));
    }
    if (!source.conventions().codes().containsKey(field)) {
      return source
          .conventions()
          .formatConversion(
              field, from.joinColumns(field, optional), target.conventions(), style.concatenates());
    }
    boolean readsTerms = readsTerms(field);
    String column =
        (readsTerms ? from.joinTerms(field, optional) : from.joinColumns(field, optional))
            .getFirst();
    List<?> codes = readsTerms ? Vocabulary.listTerms(field) : source.conventions().getCodes(field);
    if (field == Field.KIND && mapping.losesDraftCode()) {
      codes = codes.subList(0, codes.size() - 1);
    }
    List<Object> targetCodes = target.conventions().getCodes(field);
    boolean hasLocalColumn =
        target.getStorage(field).codeTable() != null
            || (source.getStorage(field).codeTable() != null && !readsTerms);
    return List.of(
        codes.equals(targetCodes) && !hasLocalColumn
            ? column
            : Conventions.formatCase(column, codes, targetCodes));
  }

  private String formatLookupKey(Field field, boolean optional) {
    if (!source.hasField(field)) {
      return formatKey("holder", formatValues(field, optional).getFirst());
    }
    String label = field.isName() && treatsRolesAlike() ? "person" : field.getLabel();
    if (style.keysFromNames()) {
      needsKeysByRow |= carriesIdentifier(field);
      return formatKey(label, String.join(", ", from.joinColumns(field, optional)));
    }
    FieldStorage storage = source.getStorage(field);
    LookupTable lookup = storage.lookup();
    ChildTable child = storage.child();
    if (lookup != null) {
      return formatKey(
          label,
          style.joinsForKeys() || from.hasValueRow(field)
              ? from.joinValueRow(field, optional) + "." + lookup.keyColumn()
              : from.joinOwnerRow(field, optional) + "." + lookup.referenceColumn());
    }
    if (child != null) {
      return formatKey(
          label,
          from.joinOwnerRow(field, optional)
              + "."
              + Objects.requireNonNullElse(source.findPrimaryKey(child.table()), "*"));
    }
    return style.roleArguments() && field.isName() && source.letterKey() != null
        ? formatKey("party", getLetterArgument() + ", '" + field.getLabel() + "'")
        : formatKey(field.getLabel() + "_of", getLetterArgument());
  }

  /**
   * A key from a shelfmark keeps duplicates apart only if a child rule makes it too (clause 2 of
   * the key rules), which the sender's rule guarantees.
   */
  private boolean usesShelfmarkKeys() {
    return target.isKeyedByShelfmark()
        || (style.keysFromShelfmarks()
            && Field.SHELFMARK.isIn(mapping.requiredFields())
            && target.getStorage(Field.SENDER).child() != null
            && Field.listFields(mapping.carriedFields() & source.fieldMask()).stream()
                .anyMatch(
                    field ->
                        field != Field.SHELFMARK
                            && !field.isBiographical()
                            && !field.isIn(mapping.fallbackFields())
                            && target.getStorage(field).isInline()));
  }

  private boolean readsTerms(Field field) {
    return style.joinsCodeTables() && source.getStorage(field).codeTable() != null;
  }

  private String getLetterArgument() {
    return FromClause.LETTER_ALIAS + "." + Objects.requireNonNullElse(source.letterKey(), "*");
  }

  private static String formatKey(String label, String arguments) {
    return "MAKE_KEY('" + label + "', " + arguments + ")";
  }
}
