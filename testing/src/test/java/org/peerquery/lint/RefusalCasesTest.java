package org.peerquery.lint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.lint.sample.RowSource;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.reference.CaseFile;
import org.peerquery.reference.NetworkData;

/**
 * Saves the mappings of each case in order, and compares the first refusal with the expected one.
 */
final class RefusalCasesTest {
  @TempDir Path directory;

  @TestFactory
  Stream<DynamicTest> givesTheExpectedVerdicts() {
    List<CaseFile> cases = CaseFile.readDirectory(Path.of("testing/cases/refusals"));
    assertThat(cases).isNotEmpty();
    return cases.stream().map(caseFile -> dynamicTest(caseFile.name(), () -> checkCase(caseFile)));
  }

  private void checkCase(CaseFile caseFile) {
    NetworkData network =
        NetworkData.loadNetwork(caseFile.writeNetwork(directory.resolve(caseFile.name())));
    List<Finding> errors = findFirstErrors(network);
    CaseFile.Refusal expected = caseFile.refusal();
    if (expected == null) {
      assertThat(errors).isEmpty();
    } else {
      assertThat(errors)
          .anySatisfy(
              error -> {
                assertThat(error.kind().getWireName()).isEqualTo(expected.kind());
                assertThat(error.message()).contains(expected.kind()).contains(error.suspects());
                assertThat(error.mapping())
                    .isEqualTo(Objects.requireNonNullElse(expected.mapping(), error.mapping()));
              });
    }
    for (CaseFile.CaseQuery query : caseFile.queries()) {
      query.assertRows(
          network
              .chaseStoredRows()
              .evaluateQuery(
                  query.peer(), network.parseQuery(query.peer(), query.sql(), query.params()))
              .rows());
    }
  }

  static List<Finding> findFirstErrors(NetworkData network) {
    RowSource rows = RowSource.ofRows(network.readStoredRows());
    SortedMap<String, Mapping> saved = new TreeMap<>();
    for (Mapping mapping : network.graph().mappings().values()) {
      saved.put(mapping.name(), mapping);
      MappingGraph graph = new MappingGraph(0, network.graph().layouts(), saved, new TreeMap<>());
      List<Finding> errors = MappingChecker.checkEdit(graph, mapping.name(), null, rows).errors();
      if (!errors.isEmpty()) {
        return errors;
      }
    }
    return List.of();
  }
}
