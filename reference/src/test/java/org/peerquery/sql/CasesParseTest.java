package org.peerquery.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.Query;
import org.peerquery.reference.CaseFile;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.config.PeerConfig;

class CasesParseTest {
  @Test
  void compilesEveryMappingAndQuery(@TempDir Path directory) {
    List<CaseFile> cases = CaseFile.readAllCases();
    QueryParser parser = new QueryParser();
    for (CaseFile scenario : cases) {
      Map<String, Layout> layouts = new HashMap<>();
      scenario
          .writeNetwork(directory.resolve(scenario.name()))
          .peerConfigFiles()
          .forEach(
              (peer, file) ->
                  layouts.put(peer, Catalog.openCatalog(PeerConfig.loadFile(file)).getLayout()));
      scenario
          .mappings()
          .forEach(
              (name, sql) -> {
                Mapping mapping = MappingParser.parseMapping(name, sql, layouts::get);
                assertThat(MappingParser.readEndpoints(sql))
                    .isEqualTo(new MappingParser.Endpoints(mapping.source(), mapping.target()));
              });
      for (CaseFile.CaseQuery query : scenario.queries()) {
        Query compiled =
            parser.parseQuery(
                query.sql(),
                query.params(),
                query.peer(),
                Objects.requireNonNull(layouts.get(query.peer())));
        assertThat(query.rows())
            .allSatisfy(row -> assertThat(row).hasSameSizeAs(compiled.columnNames()));
      }
    }
  }
}
