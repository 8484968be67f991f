package org.peerquery.lint;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.peerquery.lint.sample.RowSource;
import org.peerquery.model.Expression;
import org.peerquery.model.Expressions;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Row;
import org.peerquery.model.Rule;
import org.peerquery.model.Table;
import org.peerquery.model.ValueFunction;
import org.peerquery.reference.NetworkData;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.reference.ReferenceEvaluator;
import org.peerquery.sql.MappingParser;

/**
 * Compares drafts with the mappings of network directories, as journal/draft-meanings.md reports
 * it. Arguments: the number of mappings to draw from each network, and the directories.
 *
 * <p>A <em>pair</em> is a source column that feeds a target column. A <em>cell</em> is a value that
 * the source's stored rows give a target column, with the role or attribute of its detail row.
 */
final class DraftBenchmark {
  private final NetworkData network;
  private final Map<String, List<List<Row>>> storedRows;
  private final Map<String, Long> counts = new TreeMap<>();

  private DraftBenchmark(Path directory) {
    network = NetworkData.loadNetwork(NetworkDirectory.scanDirectory(directory));
    storedRows = network.readStoredRows();
  }

  public static void main(String[] arguments) {
    for (String directory : Arrays.copyOfRange(arguments, 1, arguments.length)) {
      DraftBenchmark benchmark = new DraftBenchmark(Path.of(directory));
      List<Mapping> mappings = new ArrayList<>(benchmark.network.graph().mappings().values());
      Collections.shuffle(mappings, new Random(1));
      mappings.stream().limit(Integer.parseInt(arguments[0])).forEach(benchmark::scoreDraft);
      System.out.println(directory + "\t" + benchmark.counts);
    }
  }

  private void scoreDraft(Mapping expected) {
    MappingGraph graph = network.graph();
    RowSource rows = RowSource.ofRows(storedRows);
    String sql =
        MappingDrafter.draftMapping(
            expected.source(),
            graph.getLayout(expected.source()),
            expected.target(),
            graph.getLayout(expected.target()),
            rows);
    Mapping draft = MappingParser.parseMapping(expected.name(), sql, graph::getLayout);
    counts.merge("mappings", 1L, Long::sum);
    if (!MappingChecker.checkEdit(createGraph(draft), draft.name(), null, rows)
        .errors()
        .isEmpty()) {
      counts.merge("refused drafts", 1L, Long::sum);
    }
    if (countMatches("pairs", listPairs(expected), listPairs(draft)) == 0) {
      counts.merge("drafts without a right pair", 1L, Long::sum);
    }
    countMatches("cells", listCells(expected, expected), listCells(draft, expected));
  }

  private <T> long countMatches(String unit, Set<T> expected, Set<T> drafted) {
    long rightCount = drafted.stream().filter(expected::contains).count();
    counts.merge(unit + " expected", (long) expected.size(), Long::sum);
    counts.merge(unit + " drafted", (long) drafted.size(), Long::sum);
    counts.merge(unit + " right", rightCount, Long::sum);
    return rightCount;
  }

  private MappingGraph createGraph(Mapping mapping) {
    TreeMap<String, Layout> layouts = new TreeMap<>();
    for (String peer : List.of(mapping.source(), mapping.target())) {
      layouts.put(peer, network.graph().getLayout(peer));
    }
    return new MappingGraph(
        0, layouts, new TreeMap<>(Map.of(mapping.name(), mapping)), new TreeMap<>());
  }

  private Set<List<Integer>> listPairs(Mapping mapping) {
    Set<List<Integer>> pairs = new HashSet<>();
    for (Rule rule : mapping.rules()) {
      List<Expression> outputs = rule.select().outputs();
      for (int index = 0; index < outputs.size(); index++) {
        if (!(outputs.get(index) instanceof Expression.MakeKey)) {
          for (Expression.ColumnRef input : Expressions.listColumns(List.of(outputs.get(index)))) {
            int tableIndex = rule.select().from().get(input.fromIndex()).tableIndex();
            pairs.add(List.of(tableIndex, input.columnIndex(), rule.targetTableIndex(), index));
          }
        }
      }
    }
    return pairs;
  }

  private Set<String> listCells(Mapping mapping, Mapping expected) {
    List<Table> tables = network.graph().getLayout(mapping.target()).tables();
    ReferenceEvaluator evaluator =
        ReferenceEvaluator.chaseNetwork(
            createGraph(mapping),
            Map.of(
                mapping.source(),
                storedRows.get(mapping.source()),
                mapping.target(),
                Collections.nCopies(tables.size(), List.of())));
    Set<String> cells = new HashSet<>();
    for (int tableIndex = 0; tableIndex < tables.size(); tableIndex++) {
      Table table = tables.get(tableIndex);
      Set<Integer> codeIndexes = listCodeColumns(expected, table, tableIndex);
      for (int index = 0; index < table.columns().size(); index++) {
        if (table.isCodeTable() || table.columns().get(index).local()) {
          continue;
        }
        List<String> names =
            IntStream.concat(IntStream.of(index), codeIndexes.stream().mapToInt(each -> each))
                .mapToObj(each -> '"' + table.columns().get(each).name() + '"')
                .toList();
        String sql =
            "SELECT %s FROM \"%s\" WHERE %s IS NOT NULL"
                .formatted(String.join(", ", names), table.name(), names.getFirst());
        evaluator
            .evaluateQuery(mapping.target(), network.parseQuery(mapping.target(), sql, List.of()))
            .rows()
            .forEach(row -> cells.add(sql + row));
      }
    }
    return cells;
  }

  /** Lists the columns of a detail table that {@code mapping} fills with a literal or a code. */
  private static Set<Integer> listCodeColumns(Mapping mapping, Table table, int tableIndex) {
    Set<Integer> indexes = new TreeSet<>();
    boolean isDetail =
        table.recordColumns().stream()
            .anyMatch(index -> table.columns().get(index).referencedTable() != null);
    for (Rule rule : mapping.rules()) {
      List<Expression> outputs = rule.select().outputs();
      for (int index = 0; isDetail && index < outputs.size(); index++) {
        Expression output = outputs.get(index);
        if (rule.targetTableIndex() == tableIndex
            && ((output instanceof Expression.Literal(Object value) && value != null)
                || output instanceof Expression.Call(ValueFunction.CodeList _, var _))) {
          indexes.add(index);
        }
      }
    }
    return indexes;
  }
}
