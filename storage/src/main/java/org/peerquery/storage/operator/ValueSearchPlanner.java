package org.peerquery.storage.operator;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.DomainPushdown;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;

/** Plans the {@link ValueSearch} for the filters of a goal that no stored index serves well. */
final class ValueSearchPlanner {
  /** A test of the stored cells in {@code columns} of one atom. */
  private record Condition(int atomIndex, BitSet columns, Constraint.Member member) {
    boolean isServedBy(AccessPath path) {
      return path.atomIndex() == atomIndex && columns.get(path.column()) && path.isNarrow();
    }
  }

  private final GoalRequest request;
  private final List<Atom> atoms;

  /** Each filter that reads one row, and what the others imply for one row. */
  private final List<Condition> conditions = new ArrayList<>(2);

  ValueSearchPlanner(GoalRequest request, List<Constraint.Member> filters) {
    this.request = request;
    this.atoms = request.compiled().getGoal().required().atoms();
    for (Constraint.Member filter : filters) {
      if (!filter.domain().containsAll(Domain.VALUES) && !addCondition(filter)) {
        DomainPushdown.visitConsequences(filter, this::addCondition);
      }
    }
  }

  /** Plans a search for the columns of each conversion or period, and for two open ranges. */
  List<ValueSearch> planSearches(List<AccessPath> paths) {
    List<ValueSearch> searches = new ArrayList<>(1);
    for (int atomIndex = 0; atomIndex < atoms.size(); atomIndex++) {
      Set<BitSet> columnSets = new LinkedHashSet<>();
      BitSet rangeColumns = new BitSet();
      for (Condition condition : conditions) {
        if (condition.atomIndex != atomIndex || paths.stream().anyMatch(condition::isServedBy)) {
          continue;
        }
        Domain domain = condition.member.domain();
        if (condition.member.term() instanceof Term.Call || domain.findRequiredPeriod() != null) {
          columnSets.add(condition.columns);
        } else if (domain.patterns().isEmpty() && domain.intervals().size() == 1) {
          rangeColumns.or(condition.columns);
        }
      }
      if (rangeColumns.cardinality() > 1) {
        columnSets.add(rangeColumns);
      }
      for (BitSet columns : columnSets) {
        searches.add(createSearch(atomIndex, columns, null, false));
      }
    }
    return searches;
  }

  /**
   * Returns the search for the rows that pass {@code sorted}, in the order of its term. Returns
   * null if that term reads several rows, or a column that a stored index had better sort.
   */
  @Nullable ValueSearch planOrderedSearch(
      Constraint.Member sorted, boolean isDescending, @Nullable ValueSearch filterSearch) {
    for (int atomIndex = 0; atomIndex < atoms.size(); atomIndex++) {
      BitSet columns = findColumns(atomIndex, sorted.term());
      if (columns == null) {
        continue;
      }
      if (filterSearch != null
          && filterSearch.atomIndex() == atomIndex
          && columns.stream().allMatch(filterSearch.source().columns()::contains)) {
        filterSearch.source().columns().forEach(columns::set);
      } else if (sorted.term() instanceof Term.Variable) {
        continue;
      }
      return createSearch(atomIndex, columns, sorted, isDescending);
    }
    return null;
  }

  /** Returns false if {@code member} reads several rows. */
  private boolean addCondition(Constraint.Member member) {
    for (int atomIndex = 0; atomIndex < atoms.size(); atomIndex++) {
      BitSet columns = findColumns(atomIndex, member.term());
      if (columns != null) {
        return conditions.add(new Condition(atomIndex, columns, member));
      }
    }
    return false;
  }

  /** Returns null unless {@code term} reads only stored cells of the atom, and at least one. */
  private @Nullable BitSet findColumns(int atomIndex, Term term) {
    Atom atom = atoms.get(atomIndex);
    int recordColumn = request.task().fetcher().getRecordColumn(atom.getTableIndex());
    BitSet columns = new BitSet();
    Terms.visitVariables(
        term,
        variable -> {
          int column = atom.findColumn(variable);
          columns.set(column < 0 ? recordColumn : column);
        });
    return columns.isEmpty() || columns.get(recordColumn) ? null : columns;
  }

  private ValueSearch createSearch(
      int atomIndex, BitSet columnSet, Constraint.@Nullable Member sorted, boolean isDescending) {
    Atom atom = atoms.get(atomIndex);
    List<Integer> columns = columnSet.stream().boxed().toList();
    List<Constraint.Member> members = new ArrayList<>(2);
    for (Condition condition : conditions) {
      if (condition.atomIndex == atomIndex && condition.columns.stream().allMatch(columnSet::get)) {
        members.add(condition.member);
      }
    }
    if (sorted != null) {
      members.add(sorted);
    }
    members.replaceAll(
        member ->
            new Constraint.Member(
                Terms.replaceVariables(
                    member.term(),
                    variable -> new Term.Variable(columns.indexOf(atom.findColumn(variable)))),
                member.domain()));
    return new ValueSearch(
        atomIndex,
        new ValueSearch.Source(columns, listConstants(atom, columnSet)),
        members,
        sorted == null ? null : new ValueSearch.Order(members.getLast().term(), isDescending));
  }

  private Map<Integer, Object> listConstants(Atom atom, BitSet searchedColumns) {
    int recordColumn = request.task().fetcher().getRecordColumn(atom.getTableIndex());
    Map<Integer, Object> constants = new HashMap<>();
    for (int column = 0; column < Math.min(atom.getWidth(), recordColumn); column++) {
      int variable = atom.getVariable(column);
      Domain domain =
          variable == Atom.UNUSED ? null : request.compiled().getConstantDomains()[variable];
      List<Object> points = domain == null ? null : domain.getPoints();
      if (points != null && points.size() == 1 && !searchedColumns.get(column)) {
        constants.put(column, points.getFirst());
      }
    }
    return constants;
  }
}
