package org.peerquery.keys;

import java.util.List;
import java.util.stream.Stream;
import org.peerquery.model.ColumnId;
import org.peerquery.model.KeyMode;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;

/** One label or natural key of a mapping, with the clause that applies to it. */
public final class MappingKey {
  private final String label;
  private final String description;
  private final KeyClause clause;
  private final boolean ambiguous;
  private final boolean declaredByValue;
  private final List<List<KeyUse>> groups;
  private final List<MappingKey> rowKeys;

  MappingKey(
      String label,
      String description,
      KeyClause clause,
      boolean ambiguous,
      boolean declaredByValue,
      List<List<KeyUse>> groups) {
    this(label, description, clause, ambiguous, declaredByValue, groups, List.of());
  }

  private MappingKey(
      String label,
      String description,
      KeyClause clause,
      boolean ambiguous,
      boolean declaredByValue,
      List<List<KeyUse>> groups,
      List<MappingKey> rowKeys) {
    this.rowKeys = rowKeys;
    this.label = label;
    this.description = description;
    this.clause = clause;
    this.ambiguous = ambiguous;
    this.declaredByValue = declaredByValue;
    this.groups = groups;
  }

  /** Returns its label in compiled rules, in which a single {@code #} starts a generated part. */
  String getLabel() {
    return label;
  }

  /**
   * Returns the label of {@code use}. Keys that stand for rows of different tables differ in it.
   */
  String formatLabel(KeyUse use) {
    List<Integer> tableIndexes = use.listTableIndexes();
    return clause == KeyClause.VALUE
            || tableIndexes.equals(groups.getFirst().getFirst().listTableIndexes())
        ? label
        : label + "#tables" + tableIndexes;
  }

  /** Returns {@code key 'label'} or {@code natural key table.column}, for messages. */
  public String getDescription() {
    return description;
  }

  public KeyClause getClause() {
    return clause;
  }

  /**
   * Returns whether it groups rows by value without {@code SET KEYS BY VALUE}, although several
   * rules make it from the same shared columns, which do not identify their source row.
   */
  public boolean isAmbiguous() {
    return ambiguous;
  }

  /** Returns the statement that makes this key join by value, and changes no other key. */
  public String formatValueSetting() {
    return "SET KEYS BY VALUE FOR " + description.replaceFirst("^(natural )?key ", "") + ";";
  }

  /** Returns the error for an {@link #isAmbiguous ambiguous} key of {@code mapping}. */
  public String describeAmbiguity(Mapping mapping) {
    String valueSetting = formatValueSetting();
    return "ambiguous_key: several rules make the "
        + description
        + " from shared columns that are no key of "
        + mapping.source()
        + ", and it would merge all source rows that agree on them, such as two letters with one shelfmark; "
        + (mapping.keyMode() == KeyMode.BY_ROW
            ? "SET KEYS BY ROW cannot apply, because the key is also made from other columns; there, join the row that is meant and make the key from the same columns of it, or use another label; if those rows are one record, add "
                + valueSetting
            : "begin the mapping with SET KEYS BY ROW; if each row is its own record and all uses of the key read the same columns, or with "
                + valueSetting
                + " if those rows are one record");
  }

  /** Returns whether {@code SET KEYS BY VALUE} applies to it, with or without {@code FOR}. */
  boolean isDeclaredByValue() {
    return declaredByValue;
  }

  /** Returns the line of the first rule that makes it. */
  public int getLine() {
    return groups.getFirst().getFirst().rule().line();
  }

  public List<KeyUse> getUses() {
    return groups.stream().flatMap(List::stream).toList();
  }

  /** Returns the target column of the first use. */
  ColumnId getFirstColumn() {
    return groups.getFirst().getFirst().getTargetColumn();
  }

  /** Returns its uses, grouped by the source expressions that they make it from. */
  List<List<KeyUse>> getGroups() {
    return groups;
  }

  /** Returns the clause 4 key of {@code uses}, which refer to the rows that this key stands for. */
  MappingKey createReferringKey(List<KeyUse> uses, Layout targetLayout) {
    return new MappingKey(
        label + "#reference",
        description,
        KeyClause.VALUE,
        false,
        false,
        KeyUse.groupBySignature(KeyUse.unifyTypes(uses, targetLayout)));
  }

  /**
   * Returns a key for each group of uses that splits one source row, if this key has clause 4 only
   * because other uses refer to that row by value.
   */
  public List<MappingKey> getRowKeys() {
    return rowKeys;
  }

  /** Returns the first of the {@link #getRowKeys row keys}, or else this key. */
  public MappingKey getRowKeyOrSelf() {
    return rowKeys.isEmpty() ? this : rowKeys.getFirst();
  }

  MappingKey withRowKeys(List<MappingKey> keys) {
    return new MappingKey(label, description, clause, ambiguous, declaredByValue, groups, keys);
  }

  /** Returns whether it has clause 2 or 3, and so keeps apart stored rows with one value. */
  boolean separatesEqualValues() {
    return clause == KeyClause.ROW || clause == KeyClause.LOOKUP;
  }

  /** Returns this key as also made by {@code uses}, whose source rows meet only under clause 4. */
  MappingKey addUses(List<KeyUse> uses, Layout targetLayout) {
    return new MappingKey(
        label,
        description,
        KeyClause.VALUE,
        ambiguous,
        declaredByValue,
        KeyUse.groupBySignature(
            KeyUse.unifyTypes(
                Stream.concat(getUses().stream(), uses.stream()).toList(), targetLayout)),
        rowKeys);
  }
}
