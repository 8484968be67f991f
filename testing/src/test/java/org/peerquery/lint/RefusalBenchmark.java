package org.peerquery.lint;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.peerquery.lint.sample.Conflict;
import org.peerquery.lint.sample.RowSource;
import org.peerquery.lint.sample.SampleCheck;
import org.peerquery.model.Deadline;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Row;
import org.peerquery.model.Rule;
import org.peerquery.reference.MutantEffects;
import org.peerquery.reference.NetworkData;
import org.peerquery.reference.NetworkDirectory;

/**
 * Measures the sample check on network directories, as journal/mapping-checks.md reports it.
 *
 * <p>Arguments: a seed, the number of correct mappings, the number of mutants of each kind, and the
 * directories. Each correct mapping is checked as a new one. A mutant is harmful if, by the
 * reference evaluator, it makes rows from stored or relayed rows that the correct mapping does not
 * make.
 */
final class RefusalBenchmark {

  private final MappingGraph graph;
  private final Map<String, List<List<Row>>> storedRows;
  private final RowSource rows;

  private RefusalBenchmark(Path directory) {
    NetworkData network = NetworkData.loadNetwork(NetworkDirectory.scanDirectory(directory));
    graph = network.graph();
    storedRows = network.readStoredRows();
    rows = RowSource.ofRows(storedRows);
  }

  public static void main(String[] arguments) {
    for (String directory : Arrays.copyOfRange(arguments, 3, arguments.length)) {
      RefusalBenchmark benchmark = new RefusalBenchmark(Path.of(directory));
      Random random = new Random(Long.parseLong(arguments[0]));
      benchmark.checkCorrectMappings(directory, random, Integer.parseInt(arguments[1]));
      benchmark.checkMutants(directory, random, Integer.parseInt(arguments[2]));
    }
  }

  private void checkCorrectMappings(String directory, Random random, int count) {
    List<Long> wallMillis = new ArrayList<>();
    List<Mapping> mappings = new ArrayList<>(graph.mappings().values());
    Collections.shuffle(mappings, random);
    for (Mapping mapping : mappings.subList(0, Math.min(count, mappings.size()))) {
      long startNanos = System.nanoTime();
      Verdict verdict = MappingChecker.checkEdit(graph, mapping.name(), null, rows);
      wallMillis.add((System.nanoTime() - startNanos) / 1_000_000);
      Stream.concat(
              verdict.errors().stream().map(error -> "refused\t" + error.message()),
              verdict.warnings().stream().map(warning -> "warning\t" + warning))
          .forEach(line -> System.out.println(directory + "\t" + line));
    }
    System.out.println("milliseconds\t" + directory + "\t" + wallMillis);
    Collections.sort(wallMillis);
    if (!wallMillis.isEmpty()) {
      System.out.printf(
          "checked\t%s\t%d mappings, median %d ms, maximum %d ms%n",
          directory,
          wallMillis.size(),
          wallMillis.get(wallMillis.size() / 2),
          wallMillis.getLast());
    }
  }

  private void checkMutants(String directory, Random random, int count) {
    List<Mapping> mappings = new ArrayList<>(graph.mappings().values());
    for (MappingMutator.Kind kind : MappingMutator.Kind.values()) {
      Collections.shuffle(mappings, random);
      List<List<Mapping>> mutants = new ArrayList<>();
      mappings.stream()
          .limit(10L * count)
          .forEach(mapping -> mutants.addAll(new MappingMutator(graph, mapping).listMutants(kind)));
      Collections.shuffle(mutants, random);
      for (List<Mapping> mutant : mutants.subList(0, Math.min(count, mutants.size()))) {
        SortedMap<String, Mapping> edited = new TreeMap<>(graph.mappings());
        mutant.forEach(mapping -> edited.put(mapping.name(), mapping));
        MappingGraph mutated = new MappingGraph(0, graph.layouts(), edited, new TreeMap<>());
        if (MutantEffects.addsRows(graph, mutated, mutant.getFirst().name(), storedRows)) {
          List<Conflict> conflicts =
              new SampleCheck(mutated, graph, rows, Deadline.afterMillis(600_000))
                  .findConflicts(mutant.getFirst()).stream()
                      .filter(SampleFindings::refusesChange)
                      .toList();
          System.out.println(
              String.join(
                  "\t",
                  "mutant",
                  directory,
                  kind.name(),
                  conflicts.isEmpty() ? "missed" : "refused",
                  mutant.getFirst().name(),
                  conflicts.isEmpty()
                      ? describeChange(mutant.getFirst())
                      : conflicts.getLast().kind() + " " + conflicts.getLast().suspects()));
        }
      }
    }
  }

  private String describeChange(Mapping mutant) {
    List<Rule> original = graph.mappings().get(mutant.name()).rules();
    return IntStream.range(0, original.size())
        .filter(index -> !original.get(index).equals(mutant.rules().get(index)))
        .mapToObj(
            index ->
                (original.get(index).select().storedOnly() ? "ONLY:" : "line:")
                    + original.get(index).line()
                    + IntStream.range(0, original.get(index).select().outputs().size())
                        .filter(
                            column ->
                                !original
                                    .get(index)
                                    .select()
                                    .outputs()
                                    .get(column)
                                    .equals(
                                        mutant.rules().get(index).select().outputs().get(column)))
                        .boxed()
                        .toList())
        .collect(Collectors.joining(" "));
  }
}
