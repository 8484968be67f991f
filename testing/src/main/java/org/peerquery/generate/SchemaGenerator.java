package org.peerquery.generate;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.peerquery.generate.FieldStorage.ChildTable;
import org.peerquery.generate.FieldStorage.LookupTable;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;

/** Draws the layout of one peer: its family, its names, its column order and its other tables. */
final class SchemaGenerator {
  enum Family {
    /** One wide table, in half of the cases without a primary key. */
    FLAT,
    /** Foreign keys to persons, institutions and usually places. */
    NORMALIZED,
    /** Persons attached through a link table with roles. */
    LINKED,
    /** Accession numbers and institution codes as shared keys, and names in a child table. */
    NATURAL_KEYS,
    /** An entity-attribute-value table. */
    ATTRIBUTES
  }

  private static final Map<Field, String> COLUMN_NAMES =
      Map.ofEntries(
          Map.entry(Field.SHELFMARK, "shelfmark call_number signatur cote reference_code"),
          Map.entry(Field.INSTITUTION, "institution holder repository_name besitzer held_by"),
          Map.entry(Field.SENDER, "sender author absender creator written_by"),
          Map.entry(
              Field.SENDER_IDENTIFIER, "gnd authority_ref normdaten authority_number person_ref"),
          Map.entry(Field.TITLE, "title subject betreff caption heading"),
          Map.entry(Field.DATE, "written_on sent_on datum date_created dated"),
          Map.entry(Field.RECIPIENT, "recipient addressee empfaenger sent_to"),
          Map.entry(Field.PLACE, "place origin_place ort written_at"),
          Map.entry(Field.KIND, "kind form gattung genre material"),
          Map.entry(Field.LANGUAGE, "lang sprache language_code langue"),
          Map.entry(Field.BIOGRAPHY, "summary vita bioghist life_note"),
          Map.entry(Field.BIRTH_YEAR, "birth_year born geburtsjahr year_of_birth"));
  private static final List<List<Object>> KIND_CODES =
      List.of(
          List.copyOf(Vocabulary.KINDS),
          List.of("B", "P", "T", "E"),
          List.of("ltr", "pcd", "tel", "dft"),
          List.of(1L, 2L, 3L, 4L),
          List.of(40L, 30L, 20L, 10L));
  private static final List<List<Object>> ROLE_CODES =
      List.of(
          List.of("aut", "rcp"),
          List.of("creator", "addressee"),
          List.of("from", "to"),
          List.of(1L, 2L));
  private static final String EXTRA_SUBJECTS =
      "loan exhibition donor accession scan shelf conservation reader invoice photograph";
  private static final String EXTRA_SUFFIXES =
      "log request note batch event report status_history contact";

  private final Random random;
  private final Map<String, Map<String, Column>> tables = new LinkedHashMap<>();
  private final Map<String, String> primaryKeys = new HashMap<>();
  private final List<String> sharedOverrides = new ArrayList<>();
  private final Map<Field, FieldStorage> storages = new EnumMap<>(Field.class);
  private final List<Object> kindCodes;
  private final String letterTable;

  SchemaGenerator(long seed) {
    random = new Random(seed);
    kindCodes = SeededHash.chooseElement(random, KIND_CODES);
    letterTable =
        chooseName("letter document brief item correspondence archival_object manuscript holding");
  }

  PeerSchema generateSchema(
      String peer, Family family, boolean parenthesizedNames, boolean identifierUris) {
    if (family != Family.FLAT || random.nextBoolean()) {
      addPrimaryKey(
          letterTable,
          family == Family.NATURAL_KEYS ? chooseName("accession_no inventory_no zugang") : null);
    }
    addFamilyTables(family);
    for (Field field : Field.LETTER_FIELDS) {
      if (!storages.containsKey(field)) {
        addField(field, letterTable, null, null, chooseColumnName(field));
      }
    }
    addColumn(
        letterTable,
        chooseName("remarks provenance bemerkung physical_description"),
        ValueType.TEXT,
        false);
    String biographyTable = chooseName("biography authority_record lebenslauf person_note");
    String biographyIdentifier = chooseColumnName(Field.SENDER_IDENTIFIER);
    addColumn(biographyTable, biographyIdentifier, ValueType.TEXT, true);
    for (Field field : List.of(Field.BIOGRAPHY, Field.BIRTH_YEAR)) {
      addField(field, biographyTable, null, null, chooseColumnName(field));
    }
    addExtraTables(Math.min(60, 4 + (int) (57 * Math.pow(random.nextDouble(), 2))));
    Conventions conventions =
        new Conventions(kindCodes, parenthesizedNames, identifierUris, random.nextInt(20) == 0);
    return new PeerSchema(
        peer,
        buildLayout(),
        letterTable,
        primaryKeys.get(letterTable),
        biographyTable,
        biographyIdentifier,
        storages,
        primaryKeys,
        sharedOverrides,
        conventions);
  }

  private void addFamilyTables(Family family) {
    switch (family) {
      case FLAT -> {}
      case NORMALIZED, LINKED -> {
        addCorrespondents(family == Family.LINKED, true);
        addInstitutionTable(null);
        if (random.nextInt(4) != 0) {
          addLookupField(Field.PLACE, chooseName("place location ort gazetteer"), null);
        }
      }
      case NATURAL_KEYS -> {
        addCorrespondents(true, false);
        addInstitutionTable(chooseName("isil sigel code"));
      }
      case ATTRIBUTES -> addAttributeTable();
    }
  }

  private void addCorrespondents(boolean hasChildTable, boolean hasPersonTable) {
    String childTable = chooseName("participant linked_agent beteiligung name_entry");
    String personTable = chooseName("person agent actor correspondent");
    String nameColumn = chooseName("full_name sort_name display_name authorized_name");
    String roleColumn = chooseName("role_code relator funktion");
    List<Object> roles = SeededHash.chooseElement(random, ROLE_CODES);
    if (hasPersonTable) {
      addPrimaryKey(personTable, null);
    }
    List<Field> fields = List.of(Field.SENDER, Field.RECIPIENT);
    for (int index = 0; index < fields.size(); index++) {
      Field field = fields.get(index);
      ChildTable child =
          hasChildTable ? addChildTable(childTable, roleColumn, roles.get(index)) : null;
      LookupTable lookup = null;
      if (hasPersonTable) {
        lookup =
            hasChildTable
                ? addReference(childTable, personTable, personTable)
                : addReference(letterTable, chooseColumnName(field), personTable);
      }
      addField(field, hasPersonTable ? personTable : childTable, child, lookup, nameColumn);
    }
  }

  private void addInstitutionTable(@Nullable String naturalKey) {
    addLookupField(
        Field.INSTITUTION, chooseName("repository institution archiv custodian"), naturalKey);
  }

  private void addLookupField(Field field, String table, @Nullable String naturalKey) {
    addPrimaryKey(table, naturalKey);
    addField(
        field,
        table,
        null,
        addReference(letterTable, table, table),
        chooseName("label preferred_name bezeichnung"));
  }

  private void addAttributeTable() {
    String table = chooseName("element_text property_value metadata_entry");
    String roleColumn = chooseName("property_id element_id");
    String column = chooseName("content literal_text wert");
    sharedOverrides.add(table + "." + roleColumn);
    long property = 0;
    for (Field field : List.of(Field.TITLE, Field.SENDER, Field.RECIPIENT, Field.PLACE)) {
      property += 1 + random.nextInt(20);
      addField(field, table, addChildTable(table, roleColumn, property), null, column);
    }
  }

  private ChildTable addChildTable(String table, String roleColumn, Object role) {
    addColumn(table, roleColumn, getType(role), false);
    return new ChildTable(
        table, addReference(table, letterTable, letterTable).referenceColumn(), roleColumn, role);
  }

  private void addField(
      Field field,
      String table,
      @Nullable ChildTable child,
      @Nullable LookupTable lookup,
      String column) {
    ValueType type =
        field == Field.DATE
            ? ValueType.DATE
            : field == Field.BIRTH_YEAR
                ? ValueType.INTEGER
                : field == Field.KIND ? getType(kindCodes.getFirst()) : ValueType.TEXT;
    boolean indexed =
        List.of(Field.SHELFMARK, Field.SENDER, Field.RECIPIENT, Field.DATE, Field.SENDER_IDENTIFIER)
            .contains(field);
    addColumn(table, column, type, indexed || child != null);
    storages.put(field, new FieldStorage(child, lookup, column));
    if (field == Field.SENDER) {
      addField(
          Field.SENDER_IDENTIFIER, table, child, lookup, chooseColumnName(Field.SENDER_IDENTIFIER));
    }
  }

  private void addExtraTables(int tableCount) {
    while (tables.size() < tableCount) {
      String table = chooseName(EXTRA_SUBJECTS) + "_" + chooseName(EXTRA_SUFFIXES);
      if (tables.containsKey(table)) {
        continue;
      }
      addPrimaryKey(table, null);
      for (int remaining = 2 + random.nextInt(5); remaining > 0; remaining--) {
        addColumn(
            table,
            chooseName("description staff_member room barcode outcome remark"),
            ValueType.TEXT,
            false);
      }
      addColumn(table, chooseName("created_on due_on closed_on"), ValueType.DATE, false);
      addColumn(table, chooseName("quantity page_count priority"), ValueType.INTEGER, false);
    }
  }

  private void addPrimaryKey(String table, @Nullable String naturalKey) {
    boolean local = naturalKey == null;
    String name = naturalKey != null ? naturalKey : chooseName("id id " + table + "_id");
    if (!local) {
      sharedOverrides.add(table + "." + name);
    }
    primaryKeys.put(table, name);
    putColumn(
        table,
        new Column(name, local ? ValueType.INTEGER : ValueType.TEXT, local, local, true, null));
  }

  private LookupTable addReference(String table, String stem, String referencedTable) {
    String keyName = Objects.requireNonNull(primaryKeys.get(referencedTable));
    Column key = Objects.requireNonNull(getColumns(referencedTable).get(keyName));
    String name = stem + "_" + (key.local() ? "id" : keyName);
    putColumn(table, new Column(name, key.type(), key.local(), false, true, referencedTable));
    return new LookupTable(referencedTable, keyName, name);
  }

  private void addColumn(String table, String name, ValueType type, boolean indexed) {
    putColumn(table, new Column(name, type, false, false, indexed, null));
  }

  private void putColumn(String table, Column column) {
    getColumns(table).put(column.name(), column);
  }

  private Map<String, Column> getColumns(String table) {
    return tables.computeIfAbsent(table, _ -> new LinkedHashMap<>());
  }

  private Layout buildLayout() {
    List<Table> shuffledTables = new ArrayList<>();
    tables.forEach(
        (name, columnsByName) -> {
          List<Column> columns = new ArrayList<>(columnsByName.values());
          Collections.shuffle(
              columns.subList(primaryKeys.containsKey(name) ? 1 : 0, columns.size()), random);
          shuffledTables.add(new Table(name, columns));
        });
    Collections.shuffle(shuffledTables, random);
    return new Layout(shuffledTables);
  }

  private String chooseColumnName(Field field) {
    return chooseName(Objects.requireNonNull(COLUMN_NAMES.get(field)));
  }

  private String chooseName(String spaceSeparatedNames) {
    return SeededHash.chooseElement(random, List.of(spaceSeparatedNames.split(" ")));
  }

  private static ValueType getType(Object code) {
    return code instanceof Long ? ValueType.INTEGER : ValueType.TEXT;
  }
}
