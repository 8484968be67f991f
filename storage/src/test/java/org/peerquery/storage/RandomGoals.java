package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Interval;
import org.peerquery.logic.LikePattern;
import org.peerquery.logic.Output;
import org.peerquery.logic.RowOrder;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.logic.Subsumption;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;
import org.peerquery.model.SortKey;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueType;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.catalog.StoredValues;
import org.peerquery.storage.scheduler.SubqueryEvaluator;

/** Compares the evaluator with nested loops over table scans, on random goals and selections. */
public final class RandomGoals {
  /** Spellings, cases and blanks that engines and collations treat differently. */
  public static final List<String> TEXTS =
      List.of(
          "",
          "a",
          "A",
          "a ",
          "ab",
          "aB",
          "b",
          "K",
          "\u212A",
          "Kant",
          "\u212Aant",
          "k",
          "Mü",
          "Mu\u0308",
          "Müller",
          "Mu\u0308ller",
          "Muller",
          "Mz",
          "MÜLLER",
          "ß",
          "ss",
          "ſs",
          "Z",
          "Za",
          "[",
          "@",
          "a, b",
          "a, Mü",
          "a%",
          "a_",
          "a!",
          "a\\",
          "a'",
          "7",
          "07",
          "1.5",
          "😀",
          "a😀",
          "\uFFFD",
          "é",
          "e\u0301",
          "e\u0323\u0302",
          "ệ",
          "한",
          "\u1112\u1161\u11AB",
          "üüüüüü",
          "üüüüüu\u0308");

  static final List<String> INTEGERS =
      List.of(
          "0",
          "1",
          "2",
          "3",
          "7",
          "-1",
          "9223372036854775807",
          "9223372036854775806",
          "-9223372036854775808");
  static final List<String> DECIMALS =
      List.of("0.1", "1.5", "2", "2.00", "-0.25", "7", "1234567.125");
  static final List<String> DATES =
      List.of("0001-01-01", "0962-02-02", "1582-10-10", "1582-10-15", "1793-07-23", "9999-12-31");
  private static final List<String> PATTERNS =
      List.of(
          "a%",
          "A%", "M%", "Mu%", "Mü%", "mü%", "K%", "k%", "%ll%", "a\\%", "a\\_%", "_", "Z%", "@%",
          "s%", "a, %", "a,%", "e%", "ệ%", "하%", "a!%", "a\\\\%", "a %", "%, mü%", "a, m%", "%ant",
          "%S", "M_ller", "ÜÜü%", "%é%");
  private static final int COLUMN_COUNT = 4;

  private final Random random;
  private final Layout layout;
  private final List<List<Row>> tables = new ArrayList<>();
  private final List<ValueType> variableTypes = new ArrayList<>();

  public RandomGoals(Catalog catalog, long seed) {
    this.random = new Random(seed);
    this.layout = catalog.getLayout();
    for (int index = 0; index < layout.tables().size(); index++) {
      List<Row> rows = new ArrayList<>();
      catalog.scanTable(index, rows::add);
      tables.add(rows);
    }
  }

  /** Fills a table whose columns are two texts, two integers, a decimal and a date. */
  public static void insertRows(Connection connection, String table, int rowCount, long seed)
      throws SQLException {
    Random random = new Random(seed);
    try (PreparedStatement statement =
        connection.prepareStatement("INSERT INTO " + table + " VALUES (?, ?, ?, ?, ?, ?)")) {
      List<List<String>> pools = List.of(TEXTS, TEXTS, INTEGERS, INTEGERS, DECIMALS, DATES);
      for (int row = 0; row < rowCount; row++) {
        for (int column = 0; column < pools.size(); column++) {
          List<String> pool = pools.get(column);
          statement.setString(
              column + 1, random.nextInt(8) == 0 ? null : pool.get(random.nextInt(pool.size())));
        }
        statement.executeUpdate();
      }
    }
  }

  public void checkSubqueries(SubqueryEvaluator evaluator, int count) {
    int nonEmptyCount = 0;
    for (int iteration = 0; iteration < count; iteration++) {
      Goal[] goals = createGoals();
      Set<Row> allRows = new HashSet<>();
      Set<Row> paddedRows = new HashSet<>();
      for (Goal goal : goals) {
        evaluateGoal(goal, /* padsMatches= */ false, allRows);
        evaluateGoal(goal, /* padsMatches= */ true, paddedRows);
      }
      List<Selection> selections =
          Stream.generate(() -> createSelection(goals[0], List.copyOf(allRows))).limit(4).toList();
      List<SubqueryResult> results =
          Subqueries.runBatch(
              evaluator,
              selections.stream()
                  .map(selection -> Subqueries.createTask(layout, selection, goals))
                  .toList());
      for (int request = 0; request < selections.size(); request++) {
        Selection selection = selections.get(request);
        List<Row> expected = allRows.stream().filter(row -> passesFilters(row, selection)).toList();
        SubqueryResult result = results.get(request);
        String description =
            "iteration " + iteration + ": " + Arrays.toString(goals) + " " + selection;
        assertThat(result.failure()).as(description).isNull();
        Selection.Page page = selection.page();
        RowOrder order = new RowOrder(page == null ? List.of() : page.order());
        List<Row> sorted =
            expected.stream()
                .filter(
                    row ->
                        page == null
                            || page.after() == null
                            || order.compare(row, page.after()) > 0)
                .sorted(order)
                .toList();
        if (page == null) {
          assertThat(paddedRows.containsAll(result.rows())).as(description).isTrue();
          assertThat(result.rows()).as(description).doesNotHaveDuplicates();
          assertThat(Subsumption.removeSubsumed(result.rows()).stream().sorted(order).toList())
              .as(description)
              .isEqualTo(Subsumption.removeSubsumed(sorted));
          assertThat(result.hasMore()).as(description).isFalse();
        } else {
          List<Row> covered =
              result.hasMore()
                  ? sorted.stream()
                      .filter(row -> order.compare(row, result.rows().getLast()) <= 0)
                      .toList()
                  : sorted;
          assertThat(result.rows())
              .as(description)
              .hasSizeLessThanOrEqualTo(selection.rowLimit())
              .isSortedAccordingTo(order)
              .doesNotHaveDuplicates()
              .allMatch(row -> page.after() == null || order.compare(row, page.after()) > 0)
              .containsAll(
                  Subsumption.removeSubsumed(expected).stream().filter(covered::contains).toList());
          assertThat(paddedRows.containsAll(result.rows())).as(description).isTrue();
          assertThat(result.rows()).as(description).allMatch(row -> passesFilters(row, selection));
        }
        nonEmptyCount += sorted.isEmpty() ? 0 : 1;
      }
    }
    assertThat(nonEmptyCount).isGreaterThan(count);
  }

  private static boolean passesFilters(Row row, Selection selection) {
    return selection.filters().stream()
        .allMatch(filter -> filter.domain().contains(row.get(filter.column())));
  }

  /** Returns unrelated goals, or variants of one goal, as the paths to a peer yield them. */
  private Goal[] createGoals() {
    if (random.nextBoolean()) {
      return Stream.generate(this::createGoal).limit(1 + random.nextInt(2)).toArray(Goal[]::new);
    }
    Goal base = createGoal();
    return Stream.generate(() -> varyGoal(base)).limit(2 + random.nextInt(4)).toArray(Goal[]::new);
  }

  /** Loses columns, adds conditions, and drops, requires or replaces optional parts. */
  private Goal varyGoal(Goal base) {
    List<Integer> scope =
        base.required().atoms().stream()
            .flatMap(atom -> IntStream.range(0, atom.getWidth()).mapToObj(atom::getVariable))
            .distinct()
            .toList();
    List<Atom> atoms = new ArrayList<>(base.required().atoms());
    List<Constraint> constraints = new ArrayList<>(base.required().constraints());
    List<Output> outputs = new ArrayList<>(base.required().outputs());
    outputs.removeIf(_ -> random.nextInt(6) == 0);
    if (random.nextInt(3) == 0) {
      constraints.add(createMember(scope));
    }
    List<List<Conjunction>> groups = new ArrayList<>();
    for (List<Conjunction> group : base.groups()) {
      int choice = group.isEmpty() ? 0 : random.nextInt(6);
      if (choice == 1 && atoms.size() + group.getFirst().atoms().size() <= 4) {
        atoms.addAll(group.getFirst().atoms());
        constraints.addAll(group.getFirst().constraints());
        outputs.addAll(group.getFirst().outputs());
      } else if (choice == 2) {
        int column = group.getFirst().outputs().getFirst().column();
        groups.add(List.of(createPart(new ArrayList<>(scope), 1, column, column + 1)));
      } else if (choice > 0) {
        groups.add(group);
      }
    }
    Collections.shuffle(atoms, random);
    return new Goal(
        variableTypes.size(), COLUMN_COUNT, new Conjunction(atoms, constraints, outputs), groups);
  }

  private Goal createGoal() {
    variableTypes.clear();
    int requiredColumnCount = 2 + random.nextInt(COLUMN_COUNT - 1);
    Conjunction required =
        createPart(new ArrayList<>(), 1 + random.nextInt(3), 0, requiredColumnCount);
    List<Integer> requiredVariables = IntStream.range(0, variableTypes.size()).boxed().toList();
    List<List<Conjunction>> groups = new ArrayList<>();
    for (int column = requiredColumnCount; column < COLUMN_COUNT; column++) {
      List<Conjunction> alternatives = new ArrayList<>();
      for (int count = random.nextInt(3); count > 0; count--) {
        alternatives.add(
            createPart(new ArrayList<>(requiredVariables), random.nextInt(3), column, column + 1));
      }
      groups.add(alternatives);
    }
    return new Goal(variableTypes.size(), COLUMN_COUNT, required, groups);
  }

  private Conjunction createPart(
      List<Integer> scope, int atomCount, int firstColumn, int endColumn) {
    List<Atom> atoms = new ArrayList<>();
    List<Constraint> constraints = new ArrayList<>();
    for (int count = 0; count < atomCount; count++) {
      int tableIndex = random.nextInt(tables.size());
      List<Column> columns = layout.tables().get(tableIndex).columns();
      int[] variables = new int[columns.size()];
      int joinColumn = scope.isEmpty() ? -1 : random.nextInt(columns.size());
      for (int column = 0; column < variables.length; column++) {
        ValueType type = columns.get(column).type();
        List<Integer> candidates =
            scope.stream().filter(variable -> variableTypes.get(variable) == type).toList();
        if (!candidates.isEmpty() && (column == joinColumn || random.nextInt(25) == 0)) {
          variables[column] = chooseItem(candidates);
        } else {
          variables[column] = variableTypes.size();
          scope.add(variableTypes.size());
          variableTypes.add(type);
        }
      }
      atoms.add(Subqueries.createAtom(tableIndex, variables));
    }
    if (random.nextInt(3) == 0) {
      constraints.add(createMember(scope));
    }
    if (random.nextInt(8) == 0) {
      constraints.add(new Constraint.Equal(createTextTerm(scope), createTextTerm(scope)));
    }
    List<Output> outputs =
        IntStream.range(firstColumn, endColumn)
            .mapToObj(
                column ->
                    new Output(
                        column,
                        random.nextInt(3) == 0
                            ? createTextTerm(scope)
                            : new Term.Variable(chooseItem(scope)),
                        random.nextInt(8) == 0 ? List.of(createMember(scope)) : List.of()))
            .toList();
    return new Conjunction(atoms, constraints, outputs);
  }

  private Term createTextTerm(List<Integer> scope) {
    Supplier<Term> text =
        () -> {
          int variable = chooseItem(scope);
          ValueType type = variableTypes.get(variable);
          return type == ValueType.TEXT
              ? new Term.Variable(variable)
              : new Term.Call(
                  new ValueFunction.Cast(type, ValueType.TEXT),
                  List.of(new Term.Variable(variable)));
        };
    return switch (random.nextInt(8)) {
      case 0 ->
          new Term.Call(
              new ValueFunction.FormatText(List.of("", ", ", "")), List.of(text.get(), text.get()));
      case 1 -> new Term.Call(new ValueFunction.FormatText(List.of("a", "")), List.of(text.get()));
      case 2 ->
          new Term.Call(
              new ValueFunction.ParseText(List.of("", ", ", ""), random.nextInt(2)),
              List.of(text.get()));
      case 3 ->
          new Term.Call(new ValueFunction.ParseText(List.of("M", ""), 0), List.of(text.get()));
      case 4 -> new Term.Call(ValueFunction.OneWay.LOWER, List.of(text.get()));
      case 5 -> new Term.Call(new ValueFunction.NullIf("a"), List.of(text.get()));
      default -> text.get();
    };
  }

  private Constraint.Member createMember(List<Integer> scope) {
    int variable = chooseItem(scope);
    ValueType type = variableTypes.get(variable);
    List<String> pool =
        switch (type) {
          case TEXT, BOOLEAN -> TEXTS;
          case INTEGER -> INTEGERS;
          case DECIMAL -> DECIMALS;
          case DATE, PERIOD -> DATES;
        };
    return new Constraint.Member(
        new Term.Variable(variable),
        createDomain(() -> StoredValues.convertValue(chooseItem(pool), type)));
  }

  private Domain createDomain(Supplier<Object> values) {
    Object first = values.get();
    Object second = values.get();
    if (first == null || second == null) {
      return Domain.NOT_NULL;
    }
    return switch (random.nextInt(first instanceof String ? 9 : 6)) {
      case 0 -> Domain.ofPoints(List.of(first));
      case 1 -> Domain.ofPoints(List.of(first, second));
      case 2 -> Domain.ofPoints(List.of(first)).complementValues();
      case 3 -> Domain.ofIntervals(List.of(new Interval(first, random.nextBoolean(), null, false)));
      case 4 -> Domain.ofIntervals(List.of(new Interval(null, false, first, random.nextBoolean())));
      case 5 ->
          Domain.ofIntervals(
              List.of(new Interval(first, random.nextBoolean(), second, random.nextBoolean())));
      default ->
          Domain.ofPattern(
              new LikePattern(
                  chooseItem(PATTERNS), random.nextInt(3) == 0, random.nextInt(6) == 0));
    };
  }

  private Selection createSelection(Goal goal, List<Row> rows) {
    List<Selection.Filter> filters = new ArrayList<>();
    for (int count = rows.isEmpty() ? 0 : random.nextInt(3); count > 0; count--) {
      int column = random.nextInt(goal.columnCount());
      // Goals of one subquery agree on each column's type. These do not, so ranges are left to
      // single types.
      boolean singleType =
          rows.stream()
                  .map(row -> row.get(column))
                  .filter(Objects::nonNull)
                  .map(value -> value instanceof Number ? Number.class : value.getClass())
                  .distinct()
                  .count()
              == 1;
      filters.add(
          new Selection.Filter(
              column,
              singleType ? createDomain(() -> chooseItem(rows).get(column)) : Domain.NOT_NULL));
    }
    if (random.nextBoolean()) {
      return new Selection(filters, null, 1_000_000);
    }
    Row after = rows.isEmpty() || random.nextBoolean() ? null : chooseItem(rows);
    return new Selection(
        filters,
        new Selection.Page(
            List.of(new SortKey(random.nextInt(COLUMN_COUNT), random.nextBoolean())), after),
        1 + random.nextInt(5));
  }

  /** {@code padsMatches} adds the subsumed rows that skip a group although it has a match. */
  private void evaluateGoal(Goal goal, boolean padsMatches, Set<Row> rows) {
    matchAtoms(
        goal.required(),
        0,
        new Object[goal.variableCount()],
        new BitSet(),
        (binding, bound) -> {
          Set<List<Object>> results =
              Set.of(addOutputs(goal.required(), binding, Arrays.asList(new Object[COLUMN_COUNT])));
          for (List<Conjunction> group : goal.groups()) {
            Set<List<Object>> extended = new HashSet<>();
            for (Conjunction alternative : group) {
              for (List<Object> cells : results) {
                matchAtoms(
                    alternative,
                    0,
                    binding,
                    bound,
                    (match, _) -> extended.add(addOutputs(alternative, match, cells)));
              }
            }
            if (padsMatches || extended.isEmpty()) {
              extended.addAll(results);
            }
            results = extended;
          }
          results.forEach(cells -> rows.add(new Row(cells.toArray())));
        });
  }

  private static List<Object> addOutputs(Conjunction part, Object[] binding, List<Object> cells) {
    List<Object> result = new ArrayList<>(cells);
    part.outputs()
        .forEach(output -> result.set(output.column(), Terms.evaluateOutput(output, binding)));
    return result;
  }

  private void matchAtoms(
      Conjunction part,
      int atomIndex,
      Object[] binding,
      BitSet bound,
      BiConsumer<Object[], BitSet> consumer) {
    if (atomIndex == part.atoms().size()) {
      if (part.constraints().stream()
          .allMatch(constraint -> Terms.testConstraint(constraint, binding))) {
        consumer.accept(binding, bound);
      }
      return;
    }
    Atom atom = part.atoms().get(atomIndex);
    for (Row row : tables.get(atom.getTableIndex())) {
      Object[] extended = binding.clone();
      BitSet extendedBound = (BitSet) bound.clone();
      boolean matches = true;
      for (int column = 0; column < atom.getWidth() && matches; column++) {
        int variable = atom.getVariable(column);
        matches =
            !extendedBound.get(variable)
                || (row.get(column) != null && row.get(column).equals(extended[variable]));
        extended[variable] = row.get(column);
        extendedBound.set(variable);
      }
      if (matches) {
        matchAtoms(part, atomIndex + 1, extended, extendedBound, consumer);
      }
    }
  }

  private <T> T chooseItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
