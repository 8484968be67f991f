package org.peerquery.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.storage.SqliteFixture.createCatalog;
import static org.peerquery.storage.SqliteFixture.executeSql;
import static org.peerquery.storage.SqliteFixture.listColumns;
import static org.peerquery.storage.SqliteFixture.openCatalog;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;
import org.peerquery.model.Table;

class DeclarationsTest {
  private static final String SCHEMA =
      """
      CREATE TABLE party (unit_code TEXT, role INTEGER REFERENCES role, name TEXT, PRIMARY KEY (role, unit_code));
      CREATE TABLE role (id INTEGER PRIMARY KEY, label TEXT);
      CREATE TABLE unit (code TEXT, title TEXT, suppressed BOOLEAN);
      INSERT INTO role VALUES (2, NULL), (1, 'sender');
      """;
  private static final List<String> DECLARATIONS =
      List.of(
          "primary_keys: {Unit: Code}",
          "references: {party.unit_code: unit.code}",
          "records: {party: unit_code}",
          "peer_scoped: [unit.code]",
          "defaults: {unit.suppressed: 0}",
          "code_tables: [role]",
          "links: {unit: 'https://example.org/$/{CODE}'}");

  @TempDir Path directory;

  @Test
  void fillsTheLayout() throws Exception {
    Catalog catalog =
        createCatalog(directory, SCHEMA, "tables: all\n" + String.join("\n", DECLARATIONS));
    Layout layout = catalog.getLayout();
    Table party = layout.tables().get(0);
    Table unit = layout.tables().get(2);
    assertThat(party.primaryKey()).containsExactly(1, 0);
    assertThat(party.recordColumns()).containsExactly(0);
    assertThat(layout.tables().get(1).codeRows())
        .extracting(Row::toString)
        .containsExactly("[1, sender]", "[2, null]");
    assertThat(unit.primaryKey()).containsExactly(0);
    assertThat(unit.linkTemplate()).isEqualTo("https://example.org/$/{code}");
    assertThat(unit.columns().get(2).defaultValue()).isEqualTo(false);
    assertThat(listColumns(catalog, Column::local)).containsExactly("party.role", "role.id");
    assertThat(listColumns(catalog, Column::peerScoped)).containsExactly("unit.code");
    assertThat(layout.findReference(layout.findColumn("party", "unit_code")))
        .isEqualTo(layout.findColumn("unit", "code"));
    assertThat(layout.findReference(layout.findColumn("party", "role")))
        .isEqualTo(layout.findColumn("role", "id"));
    assertThat(layout.isNaturalKey(layout.findColumn("unit", "code"))).isTrue();
    assertThat(layout.isNaturalKey(layout.findColumn("party", "unit_code"))).isTrue();
    assertThat(layout.isNaturalKey(layout.findColumn("unit", "title"))).isFalse();
    assertThat(layout.isNaturalKey(layout.findColumn("role", "id"))).isFalse();
  }

  @Test
  void classifiesDeclaredKeysLikeThoseOfTheDatabase() throws Exception {
    Catalog catalog =
        createCatalog(
            directory,
            SCHEMA,
            "tables: [party, unit]\n" + String.join("\n", DECLARATIONS.subList(0, 2)));
    assertThat(listColumns(catalog, Column::local))
        .containsExactly("party.unit_code", "party.role", "unit.code");
  }

  @Test
  void changesTheFingerprintWithEachDeclaration() throws Exception {
    Set<Long> fingerprints = new HashSet<>();
    executeSql(directory, SCHEMA);
    for (int count = 0; count <= DECLARATIONS.size(); count++) {
      String peerYaml = "tables: all\n" + String.join("\n", DECLARATIONS.subList(0, count));
      fingerprints.add(openCatalog(directory, peerYaml).getLayout().computeFingerprint());
    }
    assertThat(fingerprints).hasSize(DECLARATIONS.size() + 1);
  }

  @Test
  void refusesCodeTablesAboveTheLimits() throws Exception {
    String peerYaml = "tables: all\ncode_tables: [role]";
    createCatalog(
        directory,
        SCHEMA
            + "WITH RECURSIVE n(i) AS (SELECT 3 UNION ALL SELECT i + 1 FROM n WHERE i < 1000) INSERT INTO role SELECT i, '' FROM n",
        peerYaml);
    executeSql(directory, "INSERT INTO role VALUES (0, '')");
    assertThatThrownBy(() -> openCatalog(directory, peerYaml))
        .hasMessageContaining("line 2: the code table `role` has more than 1000 rows");
    executeSql(directory, "DELETE FROM role; INSERT INTO role VALUES (1, hex(zeroblob(50000)))");
    assertThatThrownBy(() -> openCatalog(directory, peerYaml))
        .hasMessageContaining("100000 characters");
  }
}
