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

  private static Registry createRegistry(Layout saved) {
    return (Registry)
        Proxy.newProxyInstance(
            Registry.class.getClassLoader(),
            new Class<?>[] {Registry.class},
            (_, _, _) -> CompletableFuture.completedFuture(List.of(saved)));
  }
}
