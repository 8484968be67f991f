package org.peerquery.generate;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.peerquery.generate.FieldStorage.ChildTable;
import org.peerquery.generate.FieldStorage.LookupTable;

/**
 * Writes the SQL of one mapping: keys from the source's primary keys, {@code LEFT JOIN} for
 * optional fields and {@code CASE} for codes.
 *
 * <p>No key is made from a name, which would be a second identifier on a cycle. The filter is only
 * on the rule for the letter table, because every query and every other layout joins that table.
 */
final class MappingWriter {
  private final MappingSpec mapping;
  private final PeerSchema source;
  private final PeerSchema target;

  /** A set, because senders and recipients share the rule that copies a person table. */
  private final Set<String> rules = new LinkedHashSet<>();

  MappingWriter(MappingSpec mapping, PeerSchema source, PeerSchema target) {
    this.mapping = mapping;
    this.source = source;
    this.target = target;
  }

  String formatMapping() {
    List<Field> fields =
        Field.LETTER_FIELDS.stream()
            .filter(field -> field != mapping.lostField() && field.getJoinField() == field)
            .toList();
    addLetterRule(fields);
    for (Field field : fields) {
      FieldStorage storage = target.getStorage(field);
      if (storage.child() != null) {
        addChildRule(field, storage.child());
      }
      if (storage.lookup() != null) {
        addLookupRule(field, storage.lookup());
      }
    }
    addBiographyRule();
    return String.join("\n", rules);
  }

  private void addLetterRule(List<Field> fields) {
    FromClause from = new FromClause(source, source.peer() + ".", Field::isOptional);
    Map<String, String> outputs = new LinkedHashMap<>();
    String letterArgument = getLetterArgument();
    if (target.letterKey() != null) {
      outputs.put(target.letterKey(), formatKey("letter", letterArgument));
    }
    for (Field field : fields) {
      FieldStorage storage = target.getStorage(field);
      if (storage.child() != null) {
        continue;
      }
      if (storage.lookup() == null) {
        putValues(outputs, field, from::joinColumn);
      } else {
        String owner = source.getStorage(field).lookup() == null ? "l" : from.joinChild(field);
        outputs.put(
            storage.lookup().referenceColumn(), formatLookupKey(field, owner, letterArgument));
      }
    }
    FieldCondition filter = mapping.filter();
    String where =
        filter == null
            ? ""
            : "\nWHERE "
                + filter.formatSql(
                    from.joinColumn(filter.field()),
                    source.conventions(),
                    Conventions::formatLiteral);
    addRule(target.letterTable(), outputs, from.formatSql() + where);
  }

  private void addChildRule(Field field, ChildTable child) {
    LookupTable targetLookup = target.getStorage(field).lookup();
    FieldSource rows = selectFieldSource(field, targetLookup == null);
    Map<String, String> outputs = new LinkedHashMap<>();
    outputs.put(child.letterColumn(), formatKey("letter", rows.letterArgument()));
    outputs.put(child.roleColumn(), Conventions.formatLiteral(child.role()));
    if (targetLookup == null) {
      putColumns(outputs, field, rows.valueAlias());
    } else {
      outputs.put(
          targetLookup.referenceColumn(),
          formatLookupKey(field, rows.ownerAlias(), rows.letterArgument()));
    }
    addRule(child.table(), outputs, rows.sql());
  }

  private void addLookupRule(Field field, LookupTable lookup) {
    LookupTable sourceLookup = source.getStorage(field).lookup();
    Map<String, String> outputs = new LinkedHashMap<>();
    if (sourceLookup == null) {
      FieldSource rows = selectFieldSource(field, true);
      outputs.put(lookup.keyColumn(), formatKey(field.getLabel(), rows.letterArgument()));
      putColumns(outputs, field, rows.valueAlias());
      addRule(lookup.table(), outputs, rows.sql());
    } else {
      outputs.put(
          lookup.keyColumn(), formatKey(sourceLookup.table(), "e." + sourceLookup.keyColumn()));
      putColumns(outputs, field == Field.RECIPIENT ? Field.SENDER : field, "e");
      addRule(lookup.table(), outputs, "FROM " + source.peer() + "." + sourceLookup.table() + " e");
    }
  }

  private void addBiographyRule() {
    Map<String, String> outputs = new LinkedHashMap<>();
    outputs.put(
        target.biographyIdentifier(),
        source
            .conventions()
            .formatConversion(
                Field.SENDER_IDENTIFIER,
                "b." + source.biographyIdentifier(),
                target.conventions()));
    putColumns(outputs, Field.BIOGRAPHY, "b");
    putColumns(outputs, Field.BIRTH_YEAR, "b");
    addRule(
        target.biographyTable(),
        outputs,
        "FROM " + source.peer() + "." + source.biographyTable() + " b");
  }

  /**
   * The source rows that hold one field, one per letter.
   *
   * @param ownerAlias the letter or its child row
   * @param valueAlias the row with the field's column, if the lookup table was joined
   */
  private record FieldSource(
      String sql, String letterArgument, String ownerAlias, String valueAlias) {}

  private FieldSource selectFieldSource(Field field, boolean needsValue) {
    FieldStorage storage = source.getStorage(field);
    ChildTable child = storage.child();
    LookupTable lookup = storage.lookup();
    String owner = child == null ? "l" : "c";
    String sql =
        "FROM "
            + source.peer()
            + "."
            + (child == null ? source.letterTable() : child.table())
            + " "
            + owner;
    if (lookup != null && needsValue) {
      sql +=
          "\nJOIN "
              + source.peer()
              + "."
              + lookup.table()
              + " e ON e."
              + lookup.keyColumn()
              + " = "
              + owner
              + "."
              + lookup.referenceColumn();
    }
    if (child != null) {
      sql += "\nWHERE c." + child.roleColumn() + " = " + Conventions.formatLiteral(child.role());
    } else if (lookup == null && field.isOptional()) {
      sql += "\nWHERE l." + storage.column() + " IS NOT NULL";
    }
    return new FieldSource(
        sql,
        child == null ? getLetterArgument() : "c." + child.letterColumn(),
        owner,
        lookup == null ? owner : "e");
  }

  /** A source without a lookup table for {@code field} yields one lookup row per letter. */
  private String formatLookupKey(Field field, String ownerAlias, String letterArgument) {
    LookupTable lookup = source.getStorage(field).lookup();
    return lookup == null
        ? formatKey(field.getLabel(), letterArgument)
        : formatKey(lookup.table(), ownerAlias + "." + lookup.referenceColumn());
  }

  private void putColumns(Map<String, String> outputs, Field field, String alias) {
    putValues(outputs, field, member -> alias + "." + source.getStorage(member).column());
  }

  private void putValues(
      Map<String, String> outputs, Field field, Function<Field, String> getColumn) {
    for (Field member : Field.values()) {
      if (member.getJoinField() == field) {
        outputs.put(
            target.getStorage(member).column(),
            source
                .conventions()
                .formatConversion(member, getColumn.apply(member), target.conventions()));
      }
    }
  }

  private void addRule(String table, Map<String, String> outputs, String fromSql) {
    rules.add(
        "INSERT INTO "
            + target.peer()
            + "."
            + table
            + " ("
            + String.join(", ", outputs.keySet())
            + ")\nSELECT "
            + String.join(", ", outputs.values())
            + "\n"
            + fromSql
            + ";\n");
  }

  private String getLetterArgument() {
    return "l." + Objects.requireNonNullElse(source.letterKey(), "*");
  }

  private static String formatKey(String label, String argument) {
    return "MAKE_KEY('" + label + "', " + argument + ")";
  }
}
