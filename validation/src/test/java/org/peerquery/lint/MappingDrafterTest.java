package org.peerquery.lint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.lint.sample.RowSource;
import org.peerquery.model.Column;
import org.peerquery.model.ColumnId;
import org.peerquery.model.EvaluationMeter;
import org.peerquery.model.Layout;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Row;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;
import org.peerquery.sql.TestLayouts;

class MappingDrafterTest {
  private final TestGraph graph =
      new TestGraph()
          .addPeers("flat", "letters: id, title, SenderName, year")
          .addPeers(
              "normal",
              "letter: id, title, sender_id person, year integer, repository_id repository, note",
              "person: id, name",
              "repository: id, name")
          .addPeers("odd", "se\"lect\n;: null, a'b, --x, order");

  private String draftMapping(String source, String target) {
    MappingGraph version = graph.getGraph();
    return MappingDrafter.draftMapping(
        source, version.getLayout(source), target, version.getLayout(target));
  }

  @Test
  void fillsInKeysAndKeepsLiteralsInOnlyRules() {
    String outward = draftMapping("flat", "normal");
    assertThat(outward)
        .contains(
            "MAKE_KEY('letters', s.id), -- id",
            "CAST(s.year AS INTEGER)",
            "INSERT INTO normal.person (id, name)",
            "NULL -- note: fill in",
            "'flat' -- name\nFROM ONLY flat.letters s;");
    String back = draftMapping("normal", "flat");
    assertThat(back)
        .contains("LEFT JOIN normal.person j1 ON j1.id = s.sender_id", "j1.name, -- SenderName");
    assertThat(graph.saveMapping(outward)).isEmpty();
    assertThat(graph.saveMapping(back)).isEmpty();
  }

  @Test
  void guessesColumnsFromTheirMeaningsInOtherLanguages() {
    graph.addPeers("uster", "fotos: Titel, Dateiname, Entstehungszeitraum, Urheber, UrheberID");
    graph.addPeers(
        "paris",
        "notice: id, titre, date, cote",
        "notice_personne: notice_id notice, role, nom, autorite");
    String draft = draftMapping("uster", "paris");
    assertThat(draft)
        .contains(
            "s.\"Titel\", -- titre: a guess",
            "s.\"Entstehungszeitraum\", -- date: a guess",
            "NULL -- cote: fill in",
            "MAKE_KEY('fotos', s.*), -- notice_id",
            "'creator', -- role: a guess",
            "s.\"Urheber\", -- nom: a guess",
            "s.\"UrheberID\" -- autorite: a guess")
        .doesNotContain("s.\"Dateiname");
    assertThat(graph.saveMapping(draft)).isEmpty();
  }

  @Test
  void guessesAColumnWithAnUnknownNameFromItsValues() {
    graph.addPeers("cards", "card: titel, f1, f2, f3").addPeers("web", "page: title, date, url");
    MappingGraph version = graph.getGraph();
    Row row = new Row(new Object[] {"Ode", "17", "https://example.org/1", "um 1790"});
    assertThat(
            MappingDrafter.draftMapping(
                "cards",
                version.getLayout("cards"),
                "web",
                version.getLayout("web"),
                RowSource.ofRows(Map.of("cards", List.of(List.of(row))))))
        .contains("s.f3, -- date: a guess", "s.f2 -- url: a guess")
        .doesNotContain("s.f1");
  }

  @Test
  void copiesNoPartOfACompositeKeyIntoANaturalKey() {
    Layout composite = createFolderLayout(false, List.of(0, 1), List.of("fonds", "code"));
    Layout natural = createFolderLayout(false, List.of(1), List.of("code"));
    assertThat(MappingDrafter.draftMapping("a", composite, "b", natural)).doesNotContain("s.code");
    assertThat(MappingDrafter.draftMapping("a", composite, "b", composite)).contains("s.code");
    assertThat(MappingDrafter.draftMapping("a", natural, "b", natural)).contains("s.code");
  }

  @Test
  void followsNoPartOfACompositeKeyOfATableWithoutAPrimaryKey() {
    Layout composite = createFolderLayout(true, List.of(), List.of("fonds", "code"));
    Layout single = createFolderLayout(true, List.of(), List.of("code"));
    Column code = single.tables().getLast().columns().getLast();
    assertThat(NameMatcher.findReference(composite, code)).isNull();
    assertThat(NameMatcher.findReference(single, code)).isNotNull();
  }

  @Test
  void fillsNoForeignKeyThatIsShorterThanThatOfTheSource() {
    Layout three = createKeyedLayout(List.of("fonds", "box", "code"));
    Layout two = createKeyedLayout(List.of("box", "code"));
    assertThat(draftItemRule(three, two)).doesNotContain("s.box", "s.code");
    assertThat(draftItemRule(three, three)).contains("s.fonds", "s.box", "s.code");
    assertThat(draftItemRule(two, two)).contains("s.box", "s.code");
  }

  @Test
  void fillsAForeignKeyByNameOnlyIfTheSourceHasNoOtherLink() {
    graph.addPeers("linked", "folder: id, code", "item: id, folder_id folder, code");
    graph.addPeers("unlinked", "folder: id, code", "item: id, code");
    Layout target = createKeyedLayout(List.of("code"));
    assertThat(draftItemRule(graph.getGraph().getLayout("linked"), target))
        .doesNotContain("s.code");
    assertThat(draftItemRule(graph.getGraph().getLayout("unlinked"), target)).contains("s.code");
  }

  @Test
  void fillsNoForeignKeyFromAColumnThatOnlySharesTheNameOfThePrimaryKey() {
    Layout target = createKeyedLayout(List.of("code"));
    List<Column> itemColumns =
        List.of(
            new Column(
                "parent", ValueType.TEXT, false, false, false, "folder", "code", false, null),
            new Column("code", ValueType.TEXT, false, false, false, null));
    Layout source =
        new Layout(
            List.of(
                target.tables().getFirst(),
                new Table("item", itemColumns, List.of(), List.of(), null, null)));
    assertThat(draftItemRule(source, target)).doesNotContain("s.code");
    assertThat(draftItemRule(target, target)).contains("s.code");
  }

  @Test
  void fillsNoForeignKeyFromAColumnThatDoesNotReferenceTheLinkedParent() {
    Layout keyed = createKeyedLayout(List.of("code"));
    Column link = createTextColumn("parent", "folder");
    Layout renamed = replaceItemColumns(keyed, createTextColumn("shelfmark", "folder"));
    Layout ownValue = replaceItemColumns(keyed, link, createTextColumn("shelfmark", null));
    Layout otherParent = replaceItemColumns(keyed, link, createTextColumn("code", "shelf"));
    assertThat(draftItemRule(ownValue, renamed)).doesNotContain("s.shelfmark");
    assertThat(draftItemRule(otherParent, keyed)).doesNotContain("s.code");
    assertThat(draftItemRule(renamed, renamed)).contains("s.shelfmark");
  }

  @Test
  void fillsACompositeForeignKeyWhosePartReferencesTheTableAboveTheParent() {
    Layout target = createKeyedLayout(List.of("fonds", "code"));
    Table fonds = createKeyedLayout(List.of("code")).tables().getFirst();
    Column fondsColumn = createTextColumn("fonds", "fonds");
    List<Column> folderColumns = List.of(fondsColumn, createTextColumn("code", null));
    List<Column> itemColumns = List.of(fondsColumn, createTextColumn("code", "folder"));
    Layout source =
        new Layout(
            List.of(
                new Table("fonds", fonds.columns(), fonds.primaryKey(), List.of(), null, null),
                new Table("folder", folderColumns, List.of(0, 1), List.of(), null, null),
                new Table("item", itemColumns, List.of(), List.of(), null, null)));
    assertThat(draftItemRule(source, target)).contains("s.fonds", "s.code");
  }

  private static Column createTextColumn(String name, String referencedTable) {
    String referencedColumn = referencedTable == null ? null : "code";
    return new Column(
        name, ValueType.TEXT, false, false, false, referencedTable, referencedColumn, false, null);
  }

  /**
   * Returns the folder of {@code layout}, an item with {@code columns}, and a table shelf(code).
   */
  private static Layout replaceItemColumns(Layout layout, Column... columns) {
    Table folder = layout.tables().getFirst();
    return new Layout(
        List.of(
            folder,
            new Table("shelf", folder.columns(), folder.primaryKey(), List.of(), null, null),
            new Table("item", List.of(columns), List.of(), List.of(), null, null)));
  }

  private static String draftItemRule(Layout source, Layout target) {
    String draft = MappingDrafter.draftMapping("a", source, "b", target);
    return draft.substring(draft.indexOf("INSERT INTO b.item"));
  }

  /** Returns a folder whose primary key has {@code keyNames}, and an item that references it. */
  private static Layout createKeyedLayout(List<String> keyNames) {
    List<Column> folderColumns = new ArrayList<>();
    List<Column> itemColumns = new ArrayList<>();
    List<Integer> primaryKey = new ArrayList<>();
    for (String name : keyNames) {
      primaryKey.add(folderColumns.size());
      folderColumns.add(new Column(name, ValueType.TEXT, false, false, false, null));
      itemColumns.add(
          new Column(name, ValueType.TEXT, false, false, false, "folder", name, false, null));
    }
    return new Layout(
        List.of(
            new Table("folder", folderColumns, primaryKey, List.of(), null, null),
            new Table("item", itemColumns, List.of(), List.of(), null, null)));
  }

  /** Returns folder(fonds, code) and item(fonds, code), whose {@code foreignKey} references it. */
  private static Layout createFolderLayout(
      boolean isLocal, List<Integer> primaryKey, List<String> foreignKey) {
    List<Column> folderColumns = new ArrayList<>();
    List<Column> itemColumns = new ArrayList<>();
    for (String name : List.of("fonds", "code")) {
      Column column = new Column(name, ValueType.TEXT, isLocal, false, false, null);
      folderColumns.add(column);
      itemColumns.add(
          foreignKey.contains(name)
              ? new Column(
                  name,
                  ValueType.TEXT,
                  isLocal,
                  false,
                  column.indexUse(),
                  "folder",
                  name,
                  false,
                  null)
              : column);
    }
    return new Layout(
        List.of(
            new Table("folder", folderColumns, primaryKey, List.of(), null, null),
            new Table("item", itemColumns, List.of(), List.of(), null, null)));
  }

  @Test
  void convertsPeriodsToAndFromDatesAndYears() {
    graph.addPeers("exact", "letter: sent date, year integer");
    graph.addPeers("uncertain", "letter: sent period, year period");
    String outward = draftMapping("exact", "uncertain");
    assertThat(outward).contains("CAST(s.sent AS PERIOD)", "CAST(s.year AS PERIOD)");
    assertThat(draftMapping("uncertain", "exact"))
        .contains("CAST(s.sent AS DATE)", "CAST(s.year AS INTEGER)");
    assertThat(graph.saveMapping(outward)).isEmpty();
    assertThat(graph.saveMapping(draftMapping("uncertain", "exact"))).isEmpty();
  }

  @Test
  void quotesNamesAndDraftsASkeletonWhenNothingMatches() {
    assertThat(graph.saveMapping(draftMapping("odd", "flat"))).isEmpty();
    assertThat(graph.saveMapping(draftMapping("normal", "odd"))).isEmpty();
  }

  @Test
  void meterOfTheCallerStopsADraft() {
    EvaluationMeter meter =
        EvaluationMeter.ofListener(
            _ -> {
              throw new CancellationException();
            });
    assertThatThrownBy(() -> meter.callMetered(() -> draftMapping("flat", "normal")))
        .isInstanceOf(CancellationException.class);
  }

  private static Column createLocal(String name, boolean unique, String table, String column) {
    return new Column(name, ValueType.INTEGER, true, unique, false, table, column, false, null);
  }

  /** Returns the table that {@code notation} describes, with {@code added} as its last column. */
  private static Table createTable(String notation, Column added) {
    Table table = TestLayouts.parseKeyedLayout(notation).tables().getFirst();
    List<Column> columns = Stream.concat(table.columns().stream(), Stream.of(added)).toList();
    return new Table(table.name(), columns, table.primaryKey(), List.of(), null, null);
  }

  @ParameterizedTest
  @ValueSource(strings = {"letter: shelfmark scoped, title, sender", "letter: title, sender"})
  void makesNoKeyFromALocalColumnThatRowsShare(String notation) {
    Layout source =
        new Layout(List.of(createTable(notation, createLocal("accession", false, null, null))));
    assertThat(MappingDrafter.draftMapping("a", source, "b", graph.getGraph().getLayout("normal")))
        .contains("MAKE_KEY('letter', s.*)", "MAKE_KEY('letter.sender', s.*)")
        .doesNotContain("s.accession");
  }

  @Test
  void followsAForeignKeyToTheColumnThatItReferences() {
    Layout legacy =
        new Layout(
            List.of(
                createTable(
                    "letter: id, title", createLocal("sender_id", false, "person", "legacy_id")),
                createTable("person: id, name", createLocal("legacy_id", true, null, null))));
    Layout flat = graph.getGraph().getLayout("flat");
    assertThat(MappingDrafter.draftMapping("a", legacy, "b", flat))
        .contains("ON j1.legacy_id = s.sender_id");
    assertThat(MappingDrafter.draftMapping("a", legacy, "b", legacy))
        .contains(
            "MAKE_KEY('person', j1.id) -- sender_id",
            "ON j1.legacy_id = s.sender_id",
            "MAKE_KEY('person', s.id) -- legacy_id");
    assertThat(MappingDrafter.draftMapping("a", flat, "b", legacy))
        .contains("INSERT INTO b.person (legacy_id, name)");
  }

  @Test
  void omitsAColumnWithADefaultAndWarnsOfAListedNull() {
    graph
        .addPeers("a c", "letter: id, title")
        .addPeers("b", "letter: id, title, suppressed integer");
    graph.setDefault("b", new ColumnId(0, 2), 0L);
    graph.saveMapping(
        "INSERT INTO c.letter (title) SELECT title FROM b.letter WHERE suppressed = 0");
    assertThat(
            graph.saveMapping(
                "INSERT INTO b.letter (title, suppressed) SELECT title, NULL FROM a.letter"))
        .singleElement()
        .asString()
        .contains("blocked_relay", "letter.suppressed");
    assertThat(draftMapping("a", "b")).contains("INSERT INTO b.letter (id, title)");
    assertThat(graph.saveMapping(draftMapping("a", "b"))).isEmpty();
  }
}
