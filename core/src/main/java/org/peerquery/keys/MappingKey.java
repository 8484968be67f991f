package org.peerquery.keys;

import java.util.List;
import java.util.stream.Stream;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Layout;

/** One label or natural key of a mapping, with the clause that applies to it. */
public final class MappingKey {
  private final String label;
  private final String description;
  private final KeyClause clause;
  private final boolean ambiguous;
  private final List<List<KeyUse>> groups;

  MappingKey(
      String label,
      String description,
      KeyClause clause,
      boolean ambiguous,
      List<List<KeyUse>> groups) {
    this.label = label;
    this.description = description;
    this.clause = clause;
    this.ambiguous = ambiguous;
    this.groups = groups;
  }

  /** Returns its label in compiled rules, in which a single {@code #} starts a generated part. */
  String getLabel() {
    return label;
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

  /** Returns this key as also made by {@code uses}, whose source rows meet only under clause 4. */
  MappingKey addUses(List<KeyUse> uses, Layout targetLayout) {
    return new MappingKey(
        label,
        description,
        KeyClause.VALUE,
        ambiguous,
        KeyUse.groupBySignature(
            KeyUse.unifyTypes(
                Stream.concat(getUses().stream(), uses.stream()).toList(), targetLayout)));
  }
}
