package org.peerquery.record;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Goal;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.Output;
import org.peerquery.logic.Subquery;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.model.Row;
import org.peerquery.wire.Messages;

/**
 * The subquery that fetches the records of a locator, whatever its values. It has one goal for each
 * join path of a shape, so a record's rows add up and do not multiply. A result row has the value
 * of each of the locator's terms or NULL, the index of a table, and the shape's cells of one row of
 * that table. Thread-safe.
 */
final class RecordQuery {
  private final RecordSchema schema;
  private final Locator.Structure locator;
  private final BitSet shape;
  private final int tableColumn;
  private final Map<Integer, int[]> columnsByTable = new HashMap<>();
  private final int columnCount;
  private final EncodedSubquery subquery;
  private volatile @Nullable ByteString description;

  RecordQuery(RecordSchema schema, Locator.Structure locator, BitSet shape, List<JoinPath> paths) {
    this.schema = schema;
    this.locator = locator;
    this.shape = shape;
    tableColumn = locator.countTerms();
    paths.forEach(path -> columnsByTable.computeIfAbsent(path.getTableIndex(), this::listColumns));
    columnCount =
        tableColumn
            + 1
            + columnsByTable.values().stream().mapToInt(each -> each.length).max().orElse(0);
    List<Goal> goals = paths.stream().map(path -> new GoalBuilder().buildGoal(path)).toList();
    subquery =
        GoalCodec.encodeFetch(
            new Subquery(schema.getLayoutFingerprint(), goals), schema.getLayout(), tableColumn);
  }

  EncodedSubquery getSubquery() {
    return subquery;
  }

  /** Returns the form in which another coordinator can read the locator and the shape. */
  ByteString getDescription() {
    ByteString known = description;
    if (known == null) {
      known = RecordQueryCodec.encodeQuery(locator, shape);
      description = known;
    }
    return known;
  }

  /** Throws {@code MALFORMED_MESSAGE} if {@code resultRows} are not those of this query. */
  RecordSet readRecords(List<Row> resultRows) {
    Map<Integer, Collection<Row>> rowsByTable = new HashMap<>();
    for (Row result : resultRows) {
      int tableIndex =
          result.size() == columnCount && result.get(tableColumn) instanceof Long index
              ? index.intValue()
              : -1;
      int[] columns = columnsByTable.get(tableIndex);
      if (columns == null) {
        throw Messages.createError("a row of a record names no table that was requested");
      }
      @Nullable Object[] cells =
          new Object[columns.length == 0 ? 0 : columns[columns.length - 1] + 1];
      for (int index = 0; index < columns.length; index++) {
        cells[columns[index]] = result.get(tableColumn + 1 + index);
      }
      // A member of the previous release returns the locator's values, and so repeats rows.
      rowsByTable
          .computeIfAbsent(
              tableIndex, _ -> result.get(0) == null ? new ArrayList<>() : new LinkedHashSet<>())
          .add(new Row(cells));
    }
    return new RecordSet(shape, rowsByTable);
  }

  private int[] listColumns(int tableIndex) {
    int firstId = schema.getColumnId(tableIndex, 0);
    return shape.get(firstId, firstId + schema.getColumnCount(tableIndex)).stream().toArray();
  }

  /** Builds the goal of one path. Used once. */
  private final class GoalBuilder {
    private record PartialAtom(int tableIndex, Map<Integer, Integer> variablesByColumn) {}

    private final List<PartialAtom> atoms = new ArrayList<>();
    private final Map<Integer, Domain> domainsByVariable = new TreeMap<>();
    private final List<Output> outputs = new ArrayList<>();
    private int variableCount;

    Goal buildGoal(JoinPath path) {
      PartialAtom anchor = addAtom(path.getAnchorTable());
      for (Locator.Branch branch : locator.branches()) {
        PartialAtom end = addJoins(anchor, branch.path());
        for (Term term : branch.terms()) {
          addOutput(
              Terms.replaceVariables(term, column -> new Term.Variable(getVariable(end, column))));
        }
      }
      PartialAtom row = addJoins(anchor, path);
      addOutput(new Term.Constant((long) row.tableIndex()));
      for (int column : listColumns(row.tableIndex())) {
        addOutput(new Term.Variable(getVariable(row, column)));
      }
      List<Constraint> constraints = new ArrayList<>();
      domainsByVariable.forEach(
          (variable, domain) ->
              constraints.add(new Constraint.Member(new Term.Variable(variable), domain)));
      return new Goal(
          variableCount,
          columnCount,
          new Conjunction(atoms.stream().map(this::toAtom).toList(), constraints, outputs),
          List.of());
    }

    private PartialAtom addJoins(PartialAtom anchor, JoinPath path) {
      PartialAtom parent = anchor;
      for (JoinPath.Step step : path.getJoins()) {
        PartialAtom atom = addAtom(step.tableIndex());
        for (JoinPath.ColumnPair pair : step.equalities()) {
          int variable = getVariable(parent, pair.parentColumn());
          atom.variablesByColumn().put(pair.column(), variable);
          domainsByVariable.putIfAbsent(variable, Domain.VALUES);
        }
        step.tests()
            .forEach(
                (column, domain) ->
                    domainsByVariable.merge(
                        getVariable(atom, column), domain, Domain::intersectDomain));
        parent = atom;
      }
      return parent;
    }

    private PartialAtom addAtom(int tableIndex) {
      atoms.add(new PartialAtom(tableIndex, new TreeMap<>()));
      return atoms.getLast();
    }

    private int getVariable(PartialAtom atom, int column) {
      return atom.variablesByColumn().computeIfAbsent(column, _ -> variableCount++);
    }

    private void addOutput(Term term) {
      outputs.add(new Output(outputs.size(), term, List.of()));
    }

    private Atom toAtom(PartialAtom atom) {
      int[] variables =
          new int[atom.variablesByColumn().keySet().stream().reduce(-1, Math::max) + 1];
      Arrays.setAll(
          variables, column -> atom.variablesByColumn().getOrDefault(column, Atom.UNUSED));
      return new Atom(atom.tableIndex(), variables, /* storedOnly= */ false);
    }
  }
}
