package org.peerquery.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.registry.Registry;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.config.Publishing;

final class LayoutSourceTest {
  @TempDir Path directory;

  @Test
  void editOfAViewThatAcceptsNoNameNeedsNoWritableFile() throws Exception {
    String peerYaml = "tables: []\nviews:\n  v: SELECT title FROM letter";
    Catalog original =
        SqliteFixture.createCatalog(directory, "CREATE TABLE letter (title TEXT)", peerYaml);
    StateDirectory state = new StateDirectory(directory);
    AcceptedLayoutFile file = state.getAcceptedLayoutFile();
    file.saveLayout(original.getSchema().omissions().accepted());
    Path database = directory.resolve("catalog.db");
    Path moved = Files.move(database, directory.resolve("moved.db"));
    LayoutSource source =
        new LayoutSource(
            state,
            Files.writeString(directory.resolve("peer.yaml"), peerYaml + " LIMIT 9"),
            Publishing.DEFAULT);
    source
        .restrictCatalog(createRegistry(original.getLayout()), "jena", Deadline.afterMillis(60_000))
        .join();

    // No file can replace a directory.
    Files.delete(file.path());
    Files.createDirectories(file.path().resolve("child"));
    Files.move(moved, database);

    assertThat(source.getCatalog().refreshLayout()).isEqualTo(original.getLayout());
  }

  @Test
  void earlierLayoutAcceptsNoNameThatACurrentRecordLacks() throws Exception {
    Layout earlier =
        SqliteFixture.createCatalog(
                directory,
                "CREATE TABLE letter (title TEXT, note TEXT); CREATE TABLE donor (name TEXT)",
                "tables: all")
            .getLayout();
    Catalog current =
        SqliteFixture.createCatalog(
            directory.resolve("current"), "CREATE TABLE letter (title TEXT)", "tables: all");

    assertThat(restrictLayout(current, earlier)).isEqualTo(current.getLayout());
  }

  @Test
  void earlierLayoutRestrictsAListedTableThatACurrentRecordLacks() throws Exception {
    Layout earlier =
        SqliteFixture.createCatalog(
                directory,
                "CREATE TABLE letter (title TEXT); CREATE TABLE donor (name TEXT)",
                "tables: [letter, Donor]")
            .getLayout();
    SqliteFixture.executeSql(directory, "ALTER TABLE donor ADD address TEXT");
    Catalog current =
        SqliteFixture.createCatalog(
            directory.resolve("current"), "CREATE TABLE letter (title TEXT)", "tables: all");

    assertThat(restrictLayout(current, earlier)).isEqualTo(earlier);
  }

  /** Starts with the record of {@code current}, whose layout was saved after {@code earlier}. */
  private Layout restrictLayout(Catalog current, Layout earlier) {
    StateDirectory state = new StateDirectory(directory);
    state.getAcceptedLayoutFile().saveLayout(current.getSchema().omissions().accepted());
    LayoutSource source =
        new LayoutSource(state, directory.resolve("peer.yaml"), Publishing.DEFAULT);
    source
        .restrictCatalog(
            createRegistry(current.getLayout(), earlier), "jena", Deadline.afterMillis(60_000))
        .join();
    return source.getCatalog().refreshLayout();
  }

  private static Registry createRegistry(Layout... saved) {
    return (Registry)
        Proxy.newProxyInstance(
            Registry.class.getClassLoader(),
            new Class<?>[] {Registry.class},
            (_, _, _) -> CompletableFuture.completedFuture(List.of(saved)));
  }
}
