package org.peerquery.record;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Output;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;

/**
 * Writes the instructions with which {@link FactorEvaluator} matches a factor by backtracking. A
 * query runs each of thousands of factors once or twice, so the time goes to cache misses, and one
 * array has the fewest. An instruction is an opcode and two arguments. Used once.
 */
final class FactorCode {
  static final int INSTRUCTION_LENGTH = 3;

  /** Selects the table for the next {@link #JOIN}: its index. */
  static final int TABLE = 0;

  /** Continues with each row whose cell equals a variable: the column and the variable. */
  static final int JOIN = 1;

  /** Sets a variable to a cell of the current row: the column and the variable. */
  static final int BIND = 2;

  /** Requires that a cell of the current row equals a variable: the column and the variable. */
  static final int EQUAL = 3;

  /** Requires a value: the variable. */
  static final int NOT_NULL = 4;

  /** Requires a value in a domain: the variable and the domain's operand. */
  static final int MEMBER = 5;

  /** Requires any other constraint: its operand. */
  static final int TEST = 6;

  /** Sets a slot to a variable: the slot and the variable. */
  static final int COPY = 7;

  /** Sets a slot to a computed output: the slot and the output's operand. */
  static final int COMPUTE = 8;

  /** Runs each alternative that follows, or skips them if none matches: the group's end. */
  static final int GROUP = 9;

  /** Starts an alternative: its end. */
  static final int ALTERNATIVE = 10;

  /** Ends an alternative: the group's end. */
  static final int JUMP = 11;

  /** Adds the slots as a tuple. */
  static final int EMIT = 12;

  private final List<Integer> code = new ArrayList<>();
  private final List<Object> operands = new ArrayList<>();
  private final BitSet requiredVariables = new BitSet();

  /** {@code atoms} are those of {@code required} in join order, with the anchor first. */
  FactorCode(Conjunction required, List<Atom> atoms) {
    addPart(required, atoms, requiredVariables, /* startsWithAnchor= */ true);
  }

  /** Each of {@code atomLists} has the atoms of one of {@code alternatives} in join order. */
  void addGroup(Conjunction[] alternatives, List<List<Atom>> atomLists) {
    List<Integer> exits = new ArrayList<>(List.of(addInstruction(GROUP, 0, 0)));
    for (int index = 0; index < alternatives.length; index++) {
      int start = addInstruction(ALTERNATIVE, 0, 0);
      addPart(
          alternatives[index],
          atomLists.get(index),
          (BitSet) requiredVariables.clone(),
          /* startsWithAnchor= */ false);
      exits.add(addInstruction(JUMP, 0, 0));
      code.set(start + 1, code.size());
    }
    exits.forEach(position -> code.set(position + 1, code.size()));
  }

  int[] finishCode() {
    addInstruction(EMIT, 0, 0);
    return code.stream().mapToInt(Integer::intValue).toArray();
  }

  Object[] listOperands() {
    return operands.toArray();
  }

  /** {@code bound} has the variables with a value, and gains those of {@code atoms}. */
  private void addPart(Conjunction part, List<Atom> atoms, BitSet bound, boolean startsWithAnchor) {
    List<Constraint> untested = new ArrayList<>(part.constraints());
    addTests(untested, bound);
    for (int index = 0; index < atoms.size(); index++) {
      addAtom(atoms.get(index), bound, startsWithAnchor && index == 0);
      addTests(untested, bound);
    }
    if (!untested.isEmpty()) {
      throw new IllegalArgumentException("no atom binds the variables of " + untested);
    }
    // Column 0 stands for the anchor, and slot i is column i + 1.
    for (Output output : part.outputs()) {
      if (output.column() > 0 && output.getCopiedVariable() != Output.COMPUTED) {
        addInstruction(COPY, output.column() - 1, output.getCopiedVariable());
      } else if (output.column() > 0) {
        addInstruction(COMPUTE, output.column() - 1, addOperand(output));
      }
    }
  }

  private void addAtom(Atom atom, BitSet bound, boolean isAnchor) {
    int joinColumn = -1;
    if (!isAnchor) {
      do {
        joinColumn++;
      } while (atom.getVariable(joinColumn) == Atom.UNUSED
          || !bound.get(atom.getVariable(joinColumn)));
      addInstruction(TABLE, atom.getTableIndex(), 0);
      addInstruction(JOIN, joinColumn, atom.getVariable(joinColumn));
    }
    for (int column = 0; column < atom.getWidth(); column++) {
      int variable = atom.getVariable(column);
      if (variable != Atom.UNUSED && column != joinColumn) {
        addInstruction(bound.get(variable) ? EQUAL : BIND, column, variable);
        bound.set(variable);
      }
    }
  }

  /** Removes from {@code untested} the constraints whose variables are all {@code bound}. */
  private void addTests(List<Constraint> untested, BitSet bound) {
    for (Constraint constraint : List.copyOf(untested)) {
      BitSet unbound = new BitSet();
      Terms.visitVariables(constraint, unbound::set);
      unbound.andNot(bound);
      if (unbound.isEmpty()) {
        untested.remove(constraint);
        addTest(constraint);
      }
    }
  }

  private void addTest(Constraint constraint) {
    if (!(constraint instanceof Constraint.Member member
        && member.term() instanceof Term.Variable variable)) {
      addInstruction(TEST, addOperand(constraint), 0);
    } else if (member.domain().containsAll(Domain.VALUES)) {
      addInstruction(NOT_NULL, variable.index(), 0);
    } else {
      addInstruction(MEMBER, variable.index(), addOperand(member.domain()));
    }
  }

  /** Returns the position of the instruction. */
  private int addInstruction(int opcode, int first, int second) {
    code.addAll(List.of(opcode, first, second));
    return code.size() - INSTRUCTION_LENGTH;
  }

  private int addOperand(Object operand) {
    operands.add(operand);
    return operands.size() - 1;
  }
}
