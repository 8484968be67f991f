package org.peerquery.reference;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Query;
import org.peerquery.model.Row;
import org.peerquery.sql.MappingParser;
import org.peerquery.sql.QueryParser;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.config.PeerConfig;

/**
 * A network directory with its databases opened and its mappings compiled.
 *
 * @param graph the layouts and mappings, as version 0
 */
public record NetworkData(SortedMap<String, Catalog> catalogs, MappingGraph graph) {
  /** Reads the layouts and the mappings of {@code directory}, and no rows. */
  public static NetworkData loadNetwork(NetworkDirectory directory) {
    SortedMap<String, Catalog> catalogs =
        convertValues(
            directory.peerConfigFiles(),
            (_, file) -> Catalog.openCatalog(PeerConfig.loadFile(file)));
    NavigableMap<String, Layout> layouts = new TreeMap<>();
    catalogs.forEach((peer, catalog) -> layouts.put(peer, catalog.getLayout()));
    SortedMap<String, Mapping> mappings =
        convertValues(
            directory.readMappings(),
            (name, sql) -> MappingParser.parseMapping(name, sql, layouts::get));
    return new NetworkData(catalogs, new MappingGraph(0, layouts, mappings, new TreeMap<>()));
  }

  /** Reads all rows: for each peer, those of each table in layout order. */
  public Map<String, List<List<Row>>> readStoredRows() {
    Map<String, List<List<Row>>> storedRows = new TreeMap<>();
    catalogs.forEach(
        (peer, catalog) -> {
          List<List<Row>> tables = new ArrayList<>();
          for (int tableIndex = 0;
              tableIndex < graph.getLayout(peer).tables().size();
              tableIndex++) {
            List<Row> rows = new ArrayList<>();
            catalog.scanTable(tableIndex, rows::add);
            tables.add(rows);
          }
          storedRows.put(peer, tables);
        });
    return storedRows;
  }

  /** Reads all rows and chases them. */
  public ReferenceEvaluator chaseStoredRows() {
    return ReferenceEvaluator.chaseNetwork(graph, readStoredRows());
  }

  public Query parseQuery(String peer, String sql, List<@Nullable Object> params) {
    return new QueryParser().parseQuery(sql, params, peer, graph.getLayout(peer));
  }

  /** Converts on all cores, and throws the failure of the first name in order. */
  private static <A, B> SortedMap<String, B> convertValues(
      SortedMap<String, A> values, BiFunction<String, A, B> converter) {
    Map<String, CompletableFuture<B>> tasks = new TreeMap<>();
    values.forEach(
        (name, value) ->
            tasks.put(name, CompletableFuture.supplyAsync(() -> converter.apply(name, value))));
    SortedMap<String, B> converted = new TreeMap<>();
    try {
      tasks.forEach((name, task) -> converted.put(name, task.join()));
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    return converted;
  }
}
