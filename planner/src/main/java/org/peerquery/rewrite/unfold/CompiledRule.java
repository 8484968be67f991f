package org.peerquery.rewrite.unfold;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Term;
import org.peerquery.rewrite.term.Variables;

/**
 * A rule without disjunction, in which every constraint rejects NULL.
 *
 * <p>Each source table takes consecutive variables: one for each column, then one that stands for
 * the row. A set of tables is a bit mask over {@code tables}, closed under dependency: an optional
 * table can match only if the optional tables that its {@code ON} condition reads have matched.
 *
 * @param heads the cell for each target column, or null where that is NULL
 * @param choiceCount the choices among the heads, whose variables follow those of the tables
 * @param line where the rule starts in its mapping
 */
@SuppressWarnings("ArrayRecordComponent") // Read in the planner's inner loop, and never compared.
public record CompiledRule(
    SourceTable[] tables,
    long requiredTables,
    Conditions where,
    @Nullable Head[] heads,
    int variableCount,
    int choiceCount,
    boolean storedOnly,
    int line) {

  /** Returns the rule without tables that yields {@code heads}. */
  static CompiledRule ofConstants(@Nullable Head[] heads) {
    return new CompiledRule(
        new SourceTable[0], 0, Conditions.ofConstraints(List.of()), heads, 0, 0, false, 0);
  }

  /** Returns this rule with one more target column, which holds {@code head}. */
  public CompiledRule appendHead(@Nullable Head head) {
    @Nullable Head[] extended = Arrays.<@Nullable Head>copyOf(heads, heads.length + 1);
    extended[heads.length] = head;
    return new CompiledRule(
        tables, requiredTables, where, extended, variableCount, choiceCount, storedOnly, line);
  }

  /** Returns the cell that stands for the row of {@code tables[index]}. */
  public Head createRowHead(int index) {
    return Head.ofTerm(
        Variables.getVariable(tables[index].getRowVariable()),
        tables[index].dependencies() & ~requiredTables);
  }

  /** Returns the index in {@code tables} of the table that {@code variable} belongs to. */
  public int findTable(int variable) {
    int index = tables.length - 1;
    while (tables[index].firstVariable() > variable) {
      index--;
    }
    return index;
  }

  /**
   * Returns whether a NULL or a literal of this rule violates a domain of {@code atom} in {@code
   * part}.
   */
  public boolean contradictsAtom(Atom atom, Conjunction part) {
    int[] bounded = part.getBoundedVariables();
    for (int column = 0; column < atom.getWidth(); column++) {
      Head head = heads[column];
      if (atom.getVariable(column) != Atom.UNUSED
          && (head == null || (head.variable() == Variables.NONE && head.keyLabel() == null))) {
        for (int index = 0; index < bounded.length; index++) {
          if (bounded[index] == atom.getVariable(column)
              && (head == null
                  || (head.terms().getFirst() instanceof Term.Constant constant
                      && !part.getDomains()[index].contains(constant.value())))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** {@code dependencies} is this table and the optional ones that {@code on} reads. */
  public record SourceTable(
      int tableIndex, int firstVariable, int width, Conditions on, long dependencies) {
    public int getRowVariable() {
      return firstVariable + width;
    }
  }

  /**
   * A target cell: the single term of {@code terms}, or a key made from all of them.
   *
   * @param keyLabel an interned string
   * @param variable the variable that is all of {@code terms}, or {@link Variables#NONE}
   * @param rowArguments the positions in {@code terms} that hold a row variable
   * @param tables the optional tables without which the cell is NULL
   * @param choice if not null, the cell is any one of several keys, and the other components are
   *     those of the first
   */
  public record Head(
      @Nullable String keyLabel,
      int variable,
      List<Term> terms,
      BitSet rowArguments,
      long tables,
      @Nullable Choice choice) {

    /** Returns the cell that holds the value of {@code term}. */
    static Head ofTerm(Term term, long tables) {
      int variable = term instanceof Term.Variable sole ? sole.index() : Variables.NONE;
      return new Head(null, variable, List.of(term), new BitSet(0), tables, null);
    }

    Head withChoice(Choice newChoice) {
      return new Head(keyLabel, variable, terms, rowArguments, tables, newChoice);
    }
  }

  /**
   * Keys with distinct labels, for each of which the rule yields a row. The first is not NULL
   * wherever another one is not.
   *
   * @param index the position among the rule's choices
   */
  public record Choice(int index, List<Head> alternatives) {}

  /**
   * A conjunction of constraints, sorted by kind.
   *
   * @param joins pairs of equal variables
   */
  public record Conditions(int[] joins, Conjunction others) {
    static Conditions ofConstraints(List<Constraint> constraints) {
      IntStream.Builder joins = IntStream.builder();
      List<Constraint> others = new ArrayList<>();
      for (Constraint constraint : constraints) {
        if (constraint instanceof Constraint.Equal(Term.Variable left, Term.Variable right)) {
          joins.add(left.index()).add(right.index());
        } else {
          others.add(constraint);
        }
      }
      return new Conditions(joins.build().toArray(), new Conjunction(List.of(), others, List.of()));
    }
  }
}
