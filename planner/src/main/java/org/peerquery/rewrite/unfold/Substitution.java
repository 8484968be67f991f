package org.peerquery.rewrite.unfold;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Output;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.rewrite.term.Guards;
import org.peerquery.rewrite.term.TermSimplifier;
import org.peerquery.rewrite.term.Variables;

/**
 * Binds each variable of a goal to the cell that a rule writes for it, and translates the goal's
 * constraints and outputs into the unifier's variables.
 */
final class Substitution {
  private final Unifier unifier;
  private @Nullable RuleInstance[] instances = new RuleInstance[0];
  private CompiledRule.@Nullable Head[] heads = new CompiledRule.Head[0];
  private int[] boundVariables = new int[0];
  private int boundCount;

  // The results of collectOptionalTables.
  private final IntConsumer tableCollector = this::collectOptionalTables;
  private long optionalTables;
  private boolean readsNoValue;

  Substitution(Unifier unifier) {
    this.unifier = unifier;
  }

  /** Makes room for a goal's variables, while none is bound. */
  void reserveVariables(int variableCount) {
    if (variableCount > instances.length) {
      instances = new RuleInstance[2 * variableCount];
      heads = new CompiledRule.Head[2 * variableCount];
      boundVariables = new int[2 * variableCount];
    }
  }

  int getMark() {
    return boundCount;
  }

  void undoBindings(int mark) {
    while (boundCount > mark) {
      int variable = boundVariables[--boundCount];
      instances[variable] = null;
      heads[variable] = null;
    }
  }

  boolean bindAtom(Atom atom, RuleInstance instance) {
    for (int column = 0; column < atom.getWidth(); column++) {
      int variable = atom.getVariable(column);
      if (variable != Atom.UNUSED && !bindVariable(variable, instance, instance.getHead(column))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns an open choice of {@code instance} that {@code atom} joins with another open choice, so
   * that no label decides either. The caller tries each of its alternatives.
   */
  CompiledRule.@Nullable Head findUndecidedChoice(Atom atom, RuleInstance instance) {
    for (int column = 0; column < atom.getWidth(); column++) {
      int variable = atom.getVariable(column);
      if (variable != Atom.UNUSED && isOpenChoice(instance, instance.getHead(column))) {
        boolean undecided = isOpenChoice(instances[variable], heads[variable]);
        for (int earlier = 0; earlier < column; earlier++) {
          undecided |= atom.getVariable(earlier) == variable;
        }
        if (undecided) {
          return instance.getHead(column);
        }
      }
    }
    return null;
  }

  private static boolean isOpenChoice(
      @Nullable RuleInstance instance, CompiledRule.@Nullable Head head) {
    return instance != null && head != null && instance.resolveChoice(head).choice() != null;
  }

  /**
   * Returns a column of {@code atom} that is bound and identifies a row of {@code table}, or -1.
   */
  int findLookupColumn(Atom atom, CodeTable table) {
    for (int column = 0; column < atom.getWidth(); column++) {
      int variable = atom.getVariable(column);
      if (variable != Atom.UNUSED && instances[variable] != null && table.isUnique(column)) {
        return column;
      }
    }
    return -1;
  }

  /**
   * Binds {@code atom} to the row of {@code table} that its {@code lookupColumn} identifies. The
   * other cells are code lists of that one, so the table's rows cause no case distinction.
   */
  boolean bindCodeRow(Atom atom, CodeTable table, int lookupColumn) {
    int lookupVariable = atom.getVariable(lookupColumn);
    RuleInstance instance = Objects.requireNonNull(instances[lookupVariable]);
    CompiledRule.Head head = heads[lookupVariable];
    if (head == null || !constrainVariable(lookupVariable, table.getDomain(lookupColumn))) {
      return false;
    }
    for (int column = 0; column < atom.getWidth(); column++) {
      int variable = atom.getVariable(column);
      if (variable != Atom.UNUSED && column != lookupColumn) {
        Term cell = new Term.Call(table.getCodeList(lookupColumn, column), head.terms());
        if (!bindVariable(variable, instance, CompiledRule.Head.ofTerm(cell, head.tables()))) {
          return false;
        }
      }
    }
    return true;
  }

  /** Adds the domains that {@code part} gives to the variables of the bound {@code atom}. */
  boolean addAtomDomains(Atom atom, Conjunction part) {
    int[] bounded = part.getBoundedVariables();
    for (int column = 0; column < atom.getWidth(); column++) {
      for (int index = 0; index < bounded.length; index++) {
        if (bounded[index] == atom.getVariable(column)
            && !constrainVariable(bounded[index], part.getDomains()[index])) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * Appends the label and functions of the binding of {@code variable} to {@code signature}, and
   * the variables that it reads to {@code outputs}. Returns false if it reads an optional table.
   */
  boolean describeBinding(int variable, List<Object> signature, List<Output> outputs) {
    RuleInstance instance = instances[variable];
    CompiledRule.Head bound = heads[variable];
    if (instance == null || bound == null) {
      return signature.add(List.of());
    }
    if (instance.findOptionalTables(bound) != 0) {
      return false;
    }
    CompiledRule.Head head = instance.resolveChoice(bound);
    IntConsumer appender =
        read ->
            outputs.add(new Output(outputs.size(), Variables.getVariable(unifier.findRoot(read))));
    signature.add(Optional.ofNullable(head.keyLabel()));
    for (int index = 0; index < head.terms().size(); index++) {
      Term term = head.terms().get(index);
      if (head.rowArguments().get(index)) {
        Unifier.BodyAtom row =
            unifier.getRowAtom(instance.getVariable(Variables.findSoleVariable(term)));
        signature.add(row.tableIndex());
        appender.accept(row.getRowVariable());
      } else {
        signature.add(Variables.renameTerm(term, _ -> 0));
        Terms.visitVariables(term, read -> appender.accept(instance.getVariable(read)));
      }
    }
    return true;
  }

  /** Adds the constraints of {@code part}, whose atoms are bound. Stored rows hold no keys. */
  boolean addConstraints(Conjunction part, boolean keysPossible) {
    Domain[] domains = part.getDomains();
    for (int index = 0; index < domains.length; index++) {
      if ((!keysPossible && domains[index].intervals().isEmpty())
          || !constrainVariable(part.getBoundedVariables()[index], domains[index])) {
        return false;
      }
    }
    for (Constraint constraint : part.getOtherConstraints()) {
      if (!addConstraint(constraint)) {
        return false;
      }
    }
    return true;
  }

  /** Binds {@code variable} to a cell of a rule, or joins that cell with its binding. */
  private boolean bindVariable(
      int variable, RuleInstance instance, CompiledRule.@Nullable Head cell) {
    RuleInstance boundInstance = instances[variable];
    if (boundInstance == null) {
      instances[variable] = instance;
      heads[variable] = cell;
      boundVariables[boundCount++] = variable;
      return true;
    }
    CompiledRule.Head boundCell = heads[variable];
    if (cell == null || boundCell == null) {
      return false;
    }
    // A key of this mapping equals no value, and no key that the source already had.
    String keyLabel =
        isOpenChoice(instance, cell)
            ? boundInstance.resolveChoice(boundCell).keyLabel()
            : instance.resolveChoice(cell).keyLabel();
    CompiledRule.Head head = instance.chooseKey(cell, keyLabel);
    CompiledRule.Head boundHead = boundInstance.chooseKey(boundCell, keyLabel);
    if (head == null
        || boundHead == null
        || !boundInstance.addTables(boundHead.tables())
        || !instance.addTables(head.tables())) {
      return false;
    }
    if (head.variable() != Variables.NONE && boundHead.variable() != Variables.NONE) {
      return unifier.equateVariables(
          boundInstance.getVariable(boundHead.variable()), instance.getVariable(head.variable()));
    }
    for (int index = 0; index < head.terms().size(); index++) {
      Term bound = boundHead.terms().get(index);
      Term term = head.terms().get(index);
      boolean unified =
          head.rowArguments().get(index)
              ? unifier.mergeRows(
                  boundInstance.getVariable(Variables.findSoleVariable(bound)),
                  instance.getVariable(Variables.findSoleVariable(term)))
              : boundInstance.equateTerms(bound, instance, term);
      if (!unified) {
        return false;
      }
    }
    return true;
  }

  private boolean constrainVariable(int variable, Domain domain) {
    RuleInstance instance = instances[variable];
    CompiledRule.Head cell = heads[variable];
    if (instance == null || cell == null) {
      return false;
    }
    CompiledRule.Head head = instance.resolveChoice(cell);
    if (!instance.addTables(head.tables())) {
      return false;
    }
    if (head.variable() != Variables.NONE) {
      boolean makesKey = head.keyLabel() != null;
      return (!makesKey || domain.allowsKeys())
          && unifier.constrainVariable(
              instance.getVariable(head.variable()), makesKey ? Domain.NOT_NULL : domain);
    }
    if (head.keyLabel() == null) {
      return instance.constrainTerm(head.terms().getFirst(), domain);
    }
    for (int index = 0; index < head.terms().size(); index++) {
      if (!head.rowArguments().get(index)
          && !instance.constrainTerm(head.terms().get(index), Domain.NOT_NULL)) {
        return false;
      }
    }
    return domain.allowsKeys();
  }

  private boolean addConstraint(Constraint constraint) {
    return switch (constraint) {
      case Constraint.Member member -> {
        Term term = requireTerm(member.term());
        yield term != null
            && unifier.constrainTerm(term, member.domain().intersectDomain(Domain.VALUES));
      }
      case Constraint.Equal equal -> {
        Term left = requireTerm(equal.left());
        Term right = requireTerm(equal.right());
        yield left != null
            && right != null
            && unifier.equateTerms(left, right)
            && unifier.constrainTerm(left, Domain.VALUES);
      }
    };
  }

  /**
   * Returns a variable of several of {@code groups} whose cell needs an optional table, or none.
   */
  int findSharedOptionalVariable(Conjunction[][] groups) {
    BitSet seen = new BitSet();
    for (Conjunction[] group : groups) {
      BitSet own = new BitSet();
      Arrays.stream(group)
          .forEach(alternative -> Variables.visitConjunction(alternative, own::set));
      for (int variable = own.nextSetBit(0);
          variable >= 0;
          variable = own.nextSetBit(variable + 1)) {
        RuleInstance instance = instances[variable];
        CompiledRule.Head head = heads[variable];
        if (seen.get(variable)
            && instance != null
            && head != null
            && head.choice() == null
            && instance.findOptionalTables(head) != 0) {
          return variable;
        }
      }
      seen.or(own);
    }
    return Variables.NONE;
  }

  /**
   * Runs {@code continuation} with the optional tables of {@code variable}, then with it as NULL.
   */
  void splitOnVariable(int variable, Runnable continuation) {
    CompiledRule.Head head = Objects.requireNonNull(heads[variable]);
    int mark = unifier.getMark();
    if (Objects.requireNonNull(instances[variable]).addTables(head.tables())) {
      continuation.run();
    }
    unifier.undoChanges(mark);
    heads[variable] = null;
    continuation.run();
    heads[variable] = head;
  }

  /** Returns the optional tables that the bound variables of {@code group} depend on. */
  long findOptionalTables(Conjunction[] group) {
    optionalTables = 0;
    for (Conjunction alternative : group) {
      Variables.visitConjunction(alternative, tableCollector);
    }
    return optionalTables;
  }

  /** Returns the optional tables that {@code output} reads, or none if it shows NULL anyway. */
  long findOptionalTables(Output output) {
    optionalTables = 0;
    readsNoValue = false;
    Terms.visitVariables(output, tableCollector);
    return readsNoValue ? 0 : optionalTables;
  }

  private void collectOptionalTables(int variable) {
    RuleInstance instance = instances[variable];
    CompiledRule.Head head = heads[variable];
    readsNoValue |= head == null || head.keyLabel() != null;
    optionalTables |= instance == null || head == null ? 0 : instance.findOptionalTables(head);
  }

  /** Adds the optional tables that {@code output} reads. */
  boolean addTables(Output output) {
    boolean satisfiable = addTables(output.term());
    for (int guardIndex = 0; guardIndex < output.guards().size(); guardIndex++) {
      Constraint.Member guard = output.guards().get(guardIndex);
      satisfiable = satisfiable && addTables(guard.term());
    }
    return satisfiable;
  }

  /** Translates outputs whose tables were added, and omits those that never show a value. */
  Output[] resolveOutputs(Output[] outputs) {
    Output[] resolved = new Output[outputs.length];
    int count = 0;
    for (Output output : outputs) {
      Output result = resolveOutput(output);
      if (result != null) {
        resolved[count++] = result;
      }
    }
    return count == resolved.length ? resolved : Arrays.copyOf(resolved, count);
  }

  private @Nullable Output resolveOutput(Output output) {
    int copied = output.getCopiedVariable();
    RuleInstance instance = copied == Output.COMPUTED ? null : instances[copied];
    CompiledRule.Head head = copied == Output.COMPUTED ? null : heads[copied];
    if (instance != null && head != null && head.variable() != Variables.NONE) {
      int root = unifier.findRoot(instance.getVariable(head.variable()));
      return head.keyLabel() != null || isKey(root)
          ? null
          : new Output(output.column(), Variables.getVariable(root));
    }
    List<Constraint.Member> guards = new ArrayList<>(0);
    Term term = resolveTerm(output.term(), guards);
    if (term == null) {
      return null;
    }
    for (int guardIndex = 0; guardIndex < output.guards().size(); guardIndex++) {
      Constraint.Member guard = output.guards().get(guardIndex);
      Term guarded = resolveTerm(guard.term(), guards);
      if (guarded == null || !TermSimplifier.simplifyMember(guarded, guard.domain(), guards)) {
        return null;
      }
    }
    if (term instanceof Term.Variable variable && isKey(variable.index())) {
      return null;
    }
    return guards.isEmpty()
        ? new Output(output.column(), term, List.of())
        : Guards.reduceGuards(output.column(), term, guards, unifier::getDomain);
  }

  private boolean isKey(int variable) {
    Domain domain = unifier.getDomain(variable);
    return domain != null && domain.allowsKeys() && domain.intervals().isEmpty();
  }

  private boolean addTables(Term term) {
    if (term instanceof Term.Variable variable) {
      RuleInstance instance = instances[variable.index()];
      CompiledRule.Head head = heads[variable.index()];
      return instance != null
          && head != null
          && head.keyLabel() == null
          && instance.addTables(head.tables());
    }
    if (term instanceof Term.Call call) {
      for (int index = 0; index < call.getArgumentCount(); index++) {
        if (!addTables(call.getArgument(index))) {
          return false;
        }
      }
    }
    return true;
  }

  private @Nullable Term requireTerm(Term term) {
    List<Constraint.Member> guards = new ArrayList<>();
    Term resolved = addTables(term) ? resolveTerm(term, guards) : null;
    return resolved != null && unifier.addMembers(guards) ? resolved : null;
  }

  /** Returns null for a term that is always NULL or a key. */
  private @Nullable Term resolveTerm(Term term, List<Constraint.Member> guards) {
    return TermSimplifier.substituteVariables(
        term,
        guards,
        variable -> {
          RuleInstance instance = instances[variable];
          CompiledRule.Head head = heads[variable];
          return instance == null || head == null || head.keyLabel() != null
              ? null
              : instance.resolveTerm(head.terms().getFirst(), guards);
        });
  }
}
