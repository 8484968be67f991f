package org.peerquery.generate;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.generate.FieldStorage.ChildTable;
import org.peerquery.generate.FieldStorage.LookupTable;
import org.peerquery.generate.FieldStorage.Role;
import org.peerquery.generate.LayoutBuilder.KeyStyle;
import org.peerquery.generate.PeerSchema.BiographyTable;
import org.peerquery.model.Layout;
import org.peerquery.model.ValueType;

/** Draws the layout of one peer. Its features are drawn independently, so they all combine. */
final class SchemaGenerator {
  /** Where a layout stores senders and recipients. */
  private enum PersonStorage {
    INLINE,
    /** Foreign keys from the letter to a person table. */
    LOOKUP,
    /** Names in a child table with roles. */
    CHILD,
    /** A link table with roles between letters and persons. */
    LINK
  }

  private static final Map<Field, String> COLUMN_NAMES =
      Map.ofEntries(
          Map.entry(Field.SHELFMARK, "shelfmark call_number signatur cote reference_code"),
          Map.entry(Field.INSTITUTION, "institution holder repository_name besitzer held_by"),
          Map.entry(Field.SENDER, "sender author absender creator written_by"),
          Map.entry(Field.SENDER_IDENTIFIER, "gnd authority normdaten authority_number"),
          Map.entry(Field.TITLE, "title subject betreff caption heading"),
          Map.entry(Field.DATE, "written_on sent_on datum date_created dated"),
          Map.entry(Field.RECIPIENT, "recipient addressee empfaenger sent_to"),
          Map.entry(Field.PLACE, "place origin_place ort written_at"),
          Map.entry(Field.KIND, "kind form gattung genre material"),
          Map.entry(Field.LANGUAGE, "lang sprache language_code langue"),
          Map.entry(Field.BIOGRAPHY, "summary vita bioghist life_note"),
          Map.entry(Field.BIRTH_YEAR, "birth_year born geburtsjahr year_of_birth"),
          Map.entry(Field.BIRTHPLACE, "birthplace geburtsort born_in"));
  private static final Map<Field, Double> ABSENT_SHARES =
      Map.of(
          Field.INSTITUTION, 0.06,
          Field.SENDER_IDENTIFIER, 0.06,
          Field.RECIPIENT, 0.04,
          Field.PLACE, 0.08,
          Field.KIND, 0.08,
          Field.LANGUAGE, 0.15,
          Field.BIOGRAPHY, 0.12);
  private static final List<List<Object>> ROLE_CODES =
      List.of(
          List.of("aut", "rcp"), List.of("creator", "addressee"), List.of(1L, 2L), List.of(2L, 1L));
  private static final String EXTRA_SUBJECTS =
      "loan exhibition donor accession scan shelf conservation reader invoice photograph";
  private static final String EXTRA_SUFFIXES =
      "log request note batch event report status_history contact";

  private final Random random;
  private final Profile profile;
  private final LayoutBuilder builder;
  private final Map<Field, FieldStorage> storages = new EnumMap<>(Field.class);
  private final Map<Field, List<Object>> codes = new EnumMap<>(Field.class);

  /** The fields that the attribute-value table holds, if the layout has one. */
  private final Map<Field, ChildTable> attributes = new EnumMap<>(Field.class);

  private final Set<Field> absentFields = EnumSet.noneOf(Field.class);
  private final String letterTable;
  private final String attributeColumn;
  private final String identifierColumn;
  private Spelling spelling;

  SchemaGenerator(long seed, Profile profile, Spelling spelling) {
    random = new Random(seed);
    this.profile = profile;
    this.spelling = spelling;
    builder =
        new LayoutBuilder(
            drawFeature(Feature.OTHER_KEY_STYLE)
                ? SeededHash.chooseElement(random, List.of(KeyStyle.values()))
                : KeyStyle.DECLARED_IN_DATABASE);
    letterTable =
        chooseName("letter document brief item correspondence archival_object manuscript holding");
    attributeColumn = chooseName("content literal_text wert");
    identifierColumn = chooseColumnName(Field.SENDER_IDENTIFIER);
    for (Field field : Field.ALL_FIELDS) {
      if (random.nextDouble()
          < ABSENT_SHARES.getOrDefault(field, 0.0) * profile.getRate(Feature.ABSENT_FIELD)) {
        absentFields.add(field);
      }
    }
  }

  PeerSchema generateSchema(String peer) {
    boolean keyedByShelfmark = drawFeature(Feature.SHELFMARK_KEY);
    boolean hasAttributeTable = !keyedByShelfmark && drawFeature(Feature.ATTRIBUTE_TABLE);
    List<PersonStorage> choices = List.of(PersonStorage.values());
    PersonStorage persons =
        SeededHash.chooseElement(
            random, keyedByShelfmark || hasAttributeTable ? choices.subList(2, 4) : choices);
    boolean isFlat = persons == PersonStorage.INLINE;
    if (keyedByShelfmark) {
      String column = chooseColumnName(Field.SHELFMARK);
      builder.addNaturalKey(letterTable, column, ValueType.TEXT, true);
      storages.put(Field.SHELFMARK, new FieldStorage(null, null, List.of(column), null));
    } else if (!isFlat || random.nextBoolean()) {
      addSurrogateKey(letterTable);
    }
    if (hasAttributeTable) {
      addAttributeTable();
    }
    addPersons(persons);
    for (Field field : Field.LETTER_FIELDS) {
      if (field.getJoinField() == field
          && !storages.containsKey(field)
          && !absentFields.contains(field)) {
        addLetterField(field, isFlat || (keyedByShelfmark && field == Field.TITLE));
      }
    }
    builder.addColumn(letterTable, PeerSchema.REMARKS_COLUMN, ValueType.TEXT, false);
    String suppressedColumn =
        drawFeature(Feature.SUPPRESSION_FLAG) ? chooseName("suppressed gesperrt is_draft") : null;
    if (suppressedColumn != null) {
      builder.addColumnWithDefault(letterTable, suppressedColumn, 0);
    }
    BiographyTable biography =
        absentFields.contains(Field.BIOGRAPHY) || !storages.containsKey(Field.SENDER_IDENTIFIER)
            ? null
            : addBiographyTable();
    addExtraTables(Math.min(60, 4 + (int) (57 * Math.pow(random.nextDouble(), 2))));
    Layout layout = builder.buildLayout(random);
    return new PeerSchema(
        peer,
        layout,
        builder.buildDeclarations(layout),
        letterTable,
        builder.findPrimaryKey(letterTable),
        suppressedColumn,
        biography,
        storages,
        Field.createMask(storages.keySet()),
        new Conventions(
            spelling, codes, attributes.containsKey(Field.DATE), random.nextInt(20) == 0));
  }

  private void addAttributeTable() {
    String table = chooseName("element_text property_value metadata_entry");
    List<Field> fields =
        new ArrayList<>(List.of(Field.TITLE, Field.SENDER, Field.RECIPIENT, Field.PLACE));
    for (Field field :
        List.of(Field.SHELFMARK, Field.INSTITUTION, Field.DATE, Field.KIND, Field.LANGUAGE)) {
      if (drawFeature(Feature.FURTHER_ATTRIBUTE)) {
        fields.add(field);
      }
    }
    List<Object> properties = new ArrayList<>();
    for (long property = 0; properties.size() < fields.size(); ) {
      property += 1 + random.nextInt(20);
      properties.add(property);
    }
    attributes.putAll(
        addChildTable(table, chooseName("property_id element_id"), fields, properties));
  }

  private void addPersons(PersonStorage persons) {
    List<Field> roles =
        absentFields.contains(Field.RECIPIENT)
            ? List.of(Field.SENDER)
            : List.of(Field.SENDER, Field.RECIPIENT);
    boolean hasIdentifiers = !absentFields.contains(Field.SENDER_IDENTIFIER);
    Map<Field, ChildTable> children = attributes;
    if (attributes.isEmpty() && (persons == PersonStorage.CHILD || persons == PersonStorage.LINK)) {
      children =
          addChildTable(
              chooseName("participant linked_agent beteiligung name_entry"),
              chooseName("role_code relator funktion"),
              List.of(Field.SENDER, Field.RECIPIENT),
              SeededHash.chooseElement(random, ROLE_CODES));
    }
    boolean hasPersonTable = persons == PersonStorage.LOOKUP || persons == PersonStorage.LINK;
    boolean authorityKeyed = hasPersonTable && hasIdentifiers && drawFeature(Feature.AUTHORITY_KEY);
    String personTable = chooseName("person agent actor correspondent");
    if (authorityKeyed) {
      builder.addNaturalKey(personTable, identifierColumn, getIdentifierType(), false);
    } else if (hasPersonTable) {
      addSurrogateKey(personTable);
    }
    boolean namesAreAttributes = !attributes.isEmpty() && !hasPersonTable;
    if (namesAreAttributes && spelling.nameForm() == Spelling.NameForm.SPLIT) {
      spelling = new Spelling(Spelling.NameForm.COMMA, spelling.identifierForm());
    }
    String nameColumn =
        namesAreAttributes
            ? attributeColumn
            : chooseName("full_name sort_name display_name authorized_name");
    for (Field role : roles) {
      ChildTable child = children.get(role);
      String stem = chooseColumnName(role);
      // A letter row with two references to an authority file would take four rules to fill.
      boolean hasLookup =
          hasPersonTable && !(authorityKeyed && child == null && role != Field.SENDER);
      LookupTable lookup =
          hasLookup
              ? addLookup(child, child == null ? stem : personTable, personTable, authorityKeyed)
              : null;
      boolean isInline = child == null && lookup == null;
      String prefix = isInline ? stem + "_" : "";
      addField(
          role,
          child,
          lookup,
          spelling.nameForm() == Spelling.NameForm.SPLIT
              ? List.of(prefix + "surname", prefix + "given_name")
              : List.of(isInline ? stem : nameColumn),
          ValueType.TEXT);
      if (hasIdentifiers
          && (role == Field.SENDER
              || !isInline
              || (!hasPersonTable && !drawFeature(Feature.NO_RECIPIENT_IDENTIFIER)))) {
        addField(
            role.getIdentifierField(),
            child,
            lookup,
            List.of(prefix + identifierColumn),
            getIdentifierType());
      }
    }
  }

  private void addLetterField(Field field, boolean staysInline) {
    ChildTable child = attributes.get(field);
    boolean hasCodes = field == Field.KIND || field == Field.LANGUAGE;
    if (hasCodes) {
      List<List<Object>> codeLists = Vocabulary.listCodeLists(field);
      codes.put(
          field,
          SeededHash.chooseElement(
              random,
              child == null
                  ? codeLists
                  : codeLists.stream().filter(list -> list.getFirst() instanceof String).toList()));
    }
    if (child != null) {
      addField(field, child, null, List.of(attributeColumn), ValueType.TEXT);
      return;
    }
    String column = chooseColumnName(field);
    ValueType type =
        hasCodes
            ? getType(Objects.requireNonNull(codes.get(field)).getFirst())
            : field == Field.DATE ? ValueType.DATE : ValueType.TEXT;
    if (type == ValueType.INTEGER && drawFeature(Feature.CODE_TABLE)) {
      String table = column + "_term";
      builder.addCodeTable(
          table, Objects.requireNonNull(codes.get(field)), Vocabulary.listTerms(field));
      storages.put(
          field,
          new FieldStorage(
              null, null, List.of(builder.addReference(letterTable, column, table)), table));
      return;
    }
    LookupTable lookup = null;
    if (!staysInline && field != Field.SHELFMARK && drawFeature(Feature.FIELD_IN_CHILD_TABLE)) {
      String table = letterTable + "_" + column;
      child = new ChildTable(table, builder.addReference(table, letterTable, letterTable), null);
    }
    if (!staysInline
        && (field == Field.INSTITUTION || field == Field.PLACE)
        && random.nextInt(4) != 0) {
      String table =
          chooseName(
              field == Field.PLACE
                  ? "place location ort gazetteer"
                  : "repository institution archiv custodian");
      addSurrogateKey(table);
      lookup = addLookup(child, table, table, false);
      column = chooseName("label preferred_name bezeichnung");
    }
    addField(field, child, lookup, List.of(column), type);
  }

  private BiographyTable addBiographyTable() {
    String table = chooseName("biography authority_record lebenslauf person_note");
    builder.addColumn(table, identifierColumn, getIdentifierType(), true);
    for (Field field : Field.BIOGRAPHICAL_FIELDS) {
      String column = chooseColumnName(field);
      builder.addColumn(
          table,
          column,
          field == Field.BIRTH_YEAR ? ValueType.INTEGER : ValueType.TEXT,
          field == Field.BIRTHPLACE);
      storages.put(field, new FieldStorage(null, null, List.of(column), null));
    }
    return new BiographyTable(table, identifierColumn);
  }

  /** Adds a child table in which {@code fields} have the role codes {@code roles}. */
  private Map<Field, ChildTable> addChildTable(
      String table, String roleColumnName, List<Field> fields, List<Object> roles) {
    if (drawFeature(Feature.CHILD_PRIMARY_KEY)) {
      addSurrogateKey(table);
    }
    String letterColumn = builder.addReference(table, letterTable, letterTable);
    String roleColumn = roleColumnName;
    String codeTable = null;
    if (roles.getFirst() instanceof Long && drawFeature(Feature.ROLE_CODE_TABLE)) {
      codeTable = chooseName("relation_type vocabulary_entry enumeration_value");
      builder.addCodeTable(codeTable, roles, fields.stream().map(Field::getLabel).toList());
      roleColumn = builder.addReference(table, "type", codeTable);
    } else {
      builder.addColumn(table, roleColumn, getType(roles.getFirst()), false);
    }
    Map<Field, ChildTable> children = new EnumMap<>(Field.class);
    for (int index = 0; index < fields.size(); index++) {
      children.put(
          fields.get(index),
          new ChildTable(table, letterColumn, new Role(roleColumn, roles.get(index), codeTable)));
    }
    return children;
  }

  private LookupTable addLookup(
      @Nullable ChildTable child, String stem, String table, boolean authorityKeyed) {
    return new LookupTable(
        table,
        Objects.requireNonNull(builder.findPrimaryKey(table)),
        builder.addReference(child == null ? letterTable : child.table(), stem, table),
        authorityKeyed);
  }

  private void addField(
      Field field,
      @Nullable ChildTable child,
      @Nullable LookupTable lookup,
      List<String> columns,
      ValueType type) {
    String table = lookup != null ? lookup.table() : child != null ? child.table() : letterTable;
    boolean indexed =
        field.getJoinField().isName()
            || field == Field.SHELFMARK
            || field == Field.DATE
            || attributes.containsKey(field);
    columns.forEach(column -> builder.addColumn(table, column, type, indexed));
    storages.put(field, new FieldStorage(child, lookup, columns, null));
  }

  private void addExtraTables(int tableCount) {
    while (builder.countTables() < tableCount) {
      String table = chooseName(EXTRA_SUBJECTS) + "_" + chooseName(EXTRA_SUFFIXES);
      if (builder.hasTable(table)) {
        continue;
      }
      addSurrogateKey(table);
      for (int remaining = 2 + random.nextInt(5); remaining > 0; remaining--) {
        builder.addColumn(
            table,
            chooseName("description staff_member room barcode outcome remark"),
            ValueType.TEXT,
            false);
      }
      builder.addColumn(table, chooseName("created_on due_on closed_on"), ValueType.DATE, false);
      builder.addColumn(
          table, chooseName("quantity page_count priority"), ValueType.INTEGER, false);
    }
  }

  private void addSurrogateKey(String table) {
    builder.addSurrogateKey(table, chooseName("id id " + table + "_id"));
  }

  private boolean drawFeature(Feature feature) {
    return profile.drawFeature(random, feature);
  }

  private ValueType getIdentifierType() {
    return getType(spelling.identifierForm().formatIdentifier("1"));
  }

  private String chooseColumnName(Field field) {
    return chooseName(Objects.requireNonNull(COLUMN_NAMES.get(field)));
  }

  private String chooseName(String spaceSeparatedNames) {
    return SeededHash.chooseElement(random, List.of(spaceSeparatedNames.split(" ")));
  }

  private static ValueType getType(Object value) {
    return value instanceof Long ? ValueType.INTEGER : ValueType.TEXT;
  }
}
