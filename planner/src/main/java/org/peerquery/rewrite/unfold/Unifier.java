package org.peerquery.rewrite.unfold;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Functions;
import org.peerquery.logic.Term;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueFunction.Code;
import org.peerquery.model.ValueFunction.CodeList;
import org.peerquery.model.ValueFunction.FormatText;
import org.peerquery.model.ValueFunction.ParseText;
import org.peerquery.rewrite.term.ConjunctionBuilder;
import org.peerquery.rewrite.term.TermSimplifier;
import org.peerquery.rewrite.term.VariableSet;
import org.peerquery.rewrite.term.Variables;

/**
 * The body of an unfolding under construction: atoms, a union-find forest over their variables, and
 * constraints. A trail undoes changes for backtracking. After a method returns false, the caller
 * must undo to an earlier mark.
 */
final class Unifier {
  /** An atom whose columns are consecutive variables, followed by one variable for the row. */
  record BodyAtom(int tableIndex, int firstVariable, int width, boolean storedOnly) {
    int getRowVariable() {
      return firstVariable + width;
    }
  }

  // The kinds of trail entry.
  private static final int ALLOCATION = 0;
  private static final int TABLE_BITS = 1;
  private static final int UNION = 2;
  private static final int DOMAIN = 3;
  private static final int ATOM = 4;
  private static final int CONSTRAINT = 5;
  private static final int CHOICE = 6;
  private static final int REQUIRED_UNION = 7;

  private static final int INITIAL_CAPACITY = 256;

  private final ArrayList<BodyAtom> atoms = new ArrayList<>();
  private final ArrayList<Constraint> callConstraints = new ArrayList<>();

  /** One more than the parent of each variable, so that 0 marks a root. */
  private int[] parents = new int[INITIAL_CAPACITY];

  private @Nullable Domain[] domains = new Domain[INITIAL_CAPACITY];

  /** For the row variable of each added atom, one more than that atom's index. */
  private int[] atomNumbers = new int[INITIAL_CAPACITY];

  /** For the variable of each choice, one more than the index of the chosen alternative. */
  private int[] choiceNumbers = new int[INITIAL_CAPACITY];

  private int[] changes = new int[INITIAL_CAPACITY];
  private int[] changedVariables = new int[INITIAL_CAPACITY];
  private @Nullable Domain[] previousDomains = new Domain[INITIAL_CAPACITY];
  private int trailSize;
  private int variableCount;
  private int tableBitCount;
  private int storedAtomCount;
  private int requiredAtomCount;
  private int requiredUnionCount;
  private boolean ignoresFilters;

  /** If set, each comparison with a literal only requires a value. */
  void setIgnoresFilters(boolean ignoresFilters) {
    this.ignoresFilters = ignoresFilters;
  }

  /** Returns the index of the alternative that {@code variable} has chosen, or -1. */
  int getChoice(int variable) {
    return choiceNumbers[variable] - 1;
  }

  void setChoice(int variable, int alternativeIndex) {
    recordChange(CHOICE, variable);
    choiceNumbers[variable] = alternativeIndex + 1;
  }

  BodyAtom getRowAtom(int rowVariable) {
    return atoms.get(atomNumbers[rowVariable] - 1);
  }

  int getMark() {
    return trailSize;
  }

  int getVariableCount() {
    return variableCount;
  }

  int getAtomCount() {
    return atoms.size();
  }

  BodyAtom getAtom(int index) {
    return atoms.get(index);
  }

  boolean hasStoredAtom() {
    return storedAtomCount > 0;
  }

  List<Constraint> getCallConstraints() {
    return callConstraints;
  }

  @Nullable Domain getDomain(int variable) {
    return domains[findRoot(variable)];
  }

  boolean hasAtom(int rowVariable) {
    return atomNumbers[rowVariable] != 0;
  }

  /** Returns how many unions joined two classes of required variables. */
  int getRequiredUnionCount() {
    return requiredUnionCount;
  }

  /**
   * Makes the variables of the first {@code count} atoms win unions. Returns the previous count.
   */
  int swapRequiredAtomCount(int count) {
    int previous = requiredAtomCount;
    requiredAtomCount = count;
    return previous;
  }

  boolean isRequired(int variable) {
    for (int index = 0; index < requiredAtomCount; index++) {
      BodyAtom atom = atoms.get(index);
      if (variable >= atom.firstVariable() && variable <= atom.getRowVariable()) {
        return true;
      }
    }
    return false;
  }

  void undoChanges(int mark) {
    while (trailSize > mark) {
      int variable = changedVariables[--trailSize];
      switch (changes[trailSize]) {
        case ALLOCATION -> variableCount = variable;
        case UNION -> parents[variable] = 0;
        case DOMAIN -> domains[variable] = previousDomains[trailSize];
        case TABLE_BITS -> tableBitCount = variable;
        case ATOM -> {
          atomNumbers[variable] = 0;
          storedAtomCount -= atoms.removeLast().storedOnly() ? 1 : 0;
        }
        case CONSTRAINT -> callConstraints.removeLast();
        case CHOICE -> choiceNumbers[variable] = 0;
        default -> requiredUnionCount--;
      }
    }
  }

  /** Adds a constraint for each root whose domain narrowed after {@code mark}. */
  void collectDomains(int mark, ConjunctionBuilder builder, VariableSet variables) {
    for (int index = mark; index < trailSize; index++) {
      int variable = changedVariables[index];
      if (changes[index] == DOMAIN && parents[variable] == 0) {
        variables.add(variable);
        builder.addDomain(variable, Objects.requireNonNull(domains[variable]));
      }
    }
  }

  /** Returns the first of {@code count} new positions in a bit mask of tables. */
  int allocateTableBits(int count) {
    recordChange(TABLE_BITS, tableBitCount);
    tableBitCount += count;
    return tableBitCount - count;
  }

  /** Returns the first of {@code count} new variables. */
  int allocateVariables(int count) {
    int first = variableCount;
    recordChange(ALLOCATION, first);
    variableCount += count;
    if (variableCount > parents.length) {
      parents = Arrays.copyOf(parents, 2 * variableCount);
      domains = Arrays.<@Nullable Domain>copyOf(domains, 2 * variableCount);
      atomNumbers = Arrays.copyOf(atomNumbers, 2 * variableCount);
      choiceNumbers = Arrays.copyOf(choiceNumbers, 2 * variableCount);
    }
    return first;
  }

  void addAtom(BodyAtom atom) {
    recordChange(ATOM, atom.getRowVariable());
    atoms.add(atom);
    atomNumbers[atom.getRowVariable()] = atoms.size();
    storedAtomCount += atom.storedOnly() ? 1 : 0;
  }

  int findRoot(int variable) {
    int root = variable;
    while (parents[root] != 0) {
      root = parents[root] - 1;
    }
    return root;
  }

  boolean constrainTerm(Term term, Domain domain) {
    if (term instanceof Term.Variable variable) {
      return constrainVariable(variable.index(), domain);
    }
    if (term instanceof Term.Constant constant) {
      return relaxDomain(domain).contains(constant.value());
    }
    List<Constraint.Member> members = new ArrayList<>();
    return TermSimplifier.simplifyMember(term, relaxDomain(domain), members) && addMembers(members);
  }

  /** Adds constraints that are already in normal form. */
  boolean addMembers(List<Constraint.Member> members) {
    for (int index = 0; index < members.size(); index++) {
      Constraint.Member member = members.get(index);
      if (!(member.term() instanceof Term.Variable variable)) {
        addCallConstraint(member);
      } else if (!constrainVariable(variable.index(), member.domain())) {
        return false;
      }
    }
    return true;
  }

  boolean equateVariables(int left, int right) {
    return mergeVariables(left, right) && constrainVariable(left, Domain.NOT_NULL);
  }

  /** Requires that both terms are equal, and therefore not NULL. */
  boolean equateTerms(Term left, Term right) {
    if (left instanceof Term.Variable a && right instanceof Term.Variable b) {
      return equateVariables(a.index(), b.index());
    }
    if (left instanceof Term.Constant constant) {
      return constrainTerm(right, Domain.ofPoints(List.of(constant.value())));
    }
    if (right instanceof Term.Constant) {
      return equateTerms(right, left);
    }
    if (!constrainTerm(left, Domain.VALUES) || !constrainTerm(right, Domain.VALUES)) {
      return false;
    }
    if (left instanceof Term.Call a
        && right instanceof Term.Call b
        && a.function().equals(b.function())
        && isInjective(a.function())) {
      for (int index = 0; index < a.arguments().size(); index++) {
        if (!equateTerms(a.arguments().get(index), b.arguments().get(index))) {
          return false;
        }
      }
    } else if (left instanceof Term.Call a
        && right instanceof Term.Call b
        && a.function() instanceof ParseText parse
        && parse.equals(b.function())
        && areOtherPartsEqual(parse, a.getArgument(0), b.getArgument(0))) {
      // Two texts that match one template with equal parts are equal.
      return equateTerms(a.getArgument(0), b.getArgument(0));
    } else if (!left.equals(right)) {
      addCallConstraint(new Constraint.Equal(left, right));
    }
    return true;
  }

  /** Returns whether constraints equate each part of two texts except the part of {@code parse}. */
  private boolean areOtherPartsEqual(ParseText parse, Term leftText, Term rightText) {
    List<Constraint> known =
        callConstraints.stream()
            .map(each -> Variables.renameConstraint(each, this::findRoot))
            .toList();
    for (int index = 0; index < parse.segments().size() - 1; index++) {
      ParseText part = new ParseText(parse.segments(), index);
      Term first = Variables.renameTerm(new Term.Call(part, List.of(leftText)), this::findRoot);
      Term second = Variables.renameTerm(new Term.Call(part, List.of(rightText)), this::findRoot);
      if (index != parse.placeholderIndex()
          && !known.contains(new Constraint.Equal(first, second))
          && !known.contains(new Constraint.Equal(second, first))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Merges the atoms that agree on a unique column, which is exact for stored rows only. Returns
   * false if the body cannot match.
   */
  boolean mergeUniqueRows(Layout layout) {
    for (boolean changed = true; changed; ) {
      changed = false;
      for (int right = 1; right < atoms.size(); right++) {
        for (int left = 0; left < right; left++) {
          if (agreeOnUniqueColumn(atoms.get(left), atoms.get(right), layout)) {
            if (!mergeRows(atoms.get(left).getRowVariable(), atoms.get(right).getRowVariable())) {
              return false;
            }
            changed = true;
          }
        }
      }
    }
    return true;
  }

  private boolean agreeOnUniqueColumn(BodyAtom left, BodyAtom right, Layout layout) {
    if (left.tableIndex() != right.tableIndex()
        || findRoot(left.getRowVariable()) == findRoot(right.getRowVariable())) {
      return false;
    }
    List<Column> columns = layout.tables().get(left.tableIndex()).columns();
    for (int column = 0; column < left.width(); column++) {
      if (columns.get(column).unique()
          && findRoot(left.firstVariable() + column) == findRoot(right.firstVariable() + column)) {
        return true;
      }
    }
    return false;
  }

  private Domain relaxDomain(Domain domain) {
    return ignoresFilters && !domain.allowsKeys() ? Domain.VALUES : domain;
  }

  /** Makes two atoms the same row, in which a NULL column stays NULL. */
  boolean mergeRows(int leftRow, int rightRow) {
    BodyAtom left = getRowAtom(leftRow);
    BodyAtom right = getRowAtom(rightRow);
    if (left.tableIndex() != right.tableIndex()) {
      return false;
    }
    for (int column = 0; column <= left.width(); column++) {
      if (!mergeVariables(left.firstVariable() + column, right.firstVariable() + column)) {
        return false;
      }
    }
    return true;
  }

  boolean constrainVariable(int variable, Domain requested) {
    Domain domain = relaxDomain(requested);
    int root = findRoot(variable);
    Domain current = domains[root];
    if (current != null && domain.containsAll(current)) {
      return true;
    }
    Domain narrowed = current == null ? domain : current.intersectDomain(domain);
    recordChange(DOMAIN, root);
    previousDomains[trailSize - 1] = current;
    domains[root] = narrowed;
    return !narrowed.isEmpty();
  }

  private static boolean isInjective(ValueFunction function) {
    if (function instanceof CodeList codeList) {
      List<Object> outputs =
          codeList.codes().stream().map(Code::output).filter(Objects::nonNull).toList();
      return codeList.otherwise() == null && Set.copyOf(outputs).size() == outputs.size();
    }
    return function instanceof FormatText || Functions.getInverse(function) != null;
  }

  private boolean mergeVariables(int left, int right) {
    int root = findRoot(left);
    int child = findRoot(right);
    if (root == child) {
      return true;
    }
    if (isRequired(child)) {
      if (isRequired(root)) {
        recordChange(REQUIRED_UNION, 0);
        requiredUnionCount++;
      }
      int swapped = root;
      root = child;
      child = swapped;
    }
    recordChange(UNION, child);
    parents[child] = root + 1;
    Domain childDomain = domains[child];
    return childDomain == null || constrainVariable(root, childDomain);
  }

  private void addCallConstraint(Constraint constraint) {
    recordChange(CONSTRAINT, 0);
    callConstraints.add(constraint);
  }

  private void recordChange(int change, int variable) {
    if (trailSize == changes.length) {
      changes = Arrays.copyOf(changes, 2 * trailSize);
      changedVariables = Arrays.copyOf(changedVariables, 2 * trailSize);
      previousDomains = Arrays.<@Nullable Domain>copyOf(previousDomains, 2 * trailSize);
    }
    changes[trailSize] = change;
    changedVariables[trailSize++] = variable;
  }
}
