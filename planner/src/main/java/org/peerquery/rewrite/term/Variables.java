package org.peerquery.rewrite.term;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Output;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;

/** Creates, finds and renames the variables of terms. */
public final class Variables {
  public static final int NONE = -1;
  static final int SEVERAL = -2;

  private static final Term.Variable[] SHARED_INSTANCES =
      IntStream.range(0, 1024).mapToObj(Term.Variable::new).toArray(Term.Variable[]::new);

  private Variables() {}

  public static Term.Variable getVariable(int index) {
    return index < SHARED_INSTANCES.length ? SHARED_INSTANCES[index] : new Term.Variable(index);
  }

  /** Returns the only variable of {@code term}, {@link #NONE} or {@link #SEVERAL}. */
  public static int findSoleVariable(Term term) {
    if (term instanceof Term.Variable variable) {
      return variable.index();
    }
    int sole = NONE;
    if (term instanceof Term.Call call) {
      for (int index = 0; index < call.getArgumentCount(); index++) {
        Term argument = call.getArgument(index);
        int found = findSoleVariable(argument);
        if (found != NONE) {
          sole = sole == NONE || sole == found ? found : SEVERAL;
        }
      }
    }
    return sole;
  }

  public static void visitAtom(Atom atom, IntConsumer visitor) {
    for (int column = 0; column < atom.getWidth(); column++) {
      if (atom.getVariable(column) != Atom.UNUSED) {
        visitor.accept(atom.getVariable(column));
      }
    }
  }

  public static void visitConjunction(Conjunction conjunction, IntConsumer visitor) {
    for (Atom atom : conjunction.getAtomArray()) {
      visitAtom(atom, visitor);
    }
    visitTerms(conjunction, visitor);
  }

  /** Visits the variables of the constraints and outputs. */
  static void visitTerms(Conjunction conjunction, IntConsumer visitor) {
    for (int variable : conjunction.getBoundedVariables()) {
      visitor.accept(variable);
    }
    for (Constraint constraint : conjunction.getOtherConstraints()) {
      Terms.visitVariables(constraint, visitor);
    }
    for (Output output : conjunction.getOutputArray()) {
      Terms.visitVariables(output, visitor);
    }
  }

  public static BitSet collectFromAtoms(List<Atom> atoms) {
    BitSet variables = new BitSet();
    for (Atom atom : atoms) {
      visitAtom(atom, variables::set);
    }
    return variables;
  }

  /** A variable that {@code renaming} maps to {@link Atom#UNUSED} leaves the atom. */
  public static Atom renameAtom(Atom atom, IntUnaryOperator renaming) {
    int[] variables = new int[atom.getWidth()];
    int width = 0;
    for (int column = 0; column < variables.length; column++) {
      int variable = atom.getVariable(column);
      variables[column] = variable == Atom.UNUSED ? variable : renaming.applyAsInt(variable);
      width = variables[column] == Atom.UNUSED ? width : column + 1;
    }
    return new Atom(
        atom.getTableIndex(),
        width == variables.length ? variables : Arrays.copyOf(variables, width),
        atom.isStoredOnly());
  }

  public static Term renameTerm(Term term, IntUnaryOperator renaming) {
    return term instanceof Term.Variable variable
        ? getVariable(renaming.applyAsInt(variable.index()))
        : Terms.replaceVariables(term, index -> getVariable(renaming.applyAsInt(index)));
  }

  public static Constraint renameConstraint(Constraint constraint, IntUnaryOperator renaming) {
    return switch (constraint) {
      case Constraint.Member member -> renameMember(member, renaming);
      case Constraint.Equal equal ->
          new Constraint.Equal(
              renameTerm(equal.left(), renaming), renameTerm(equal.right(), renaming));
    };
  }

  public static Output renameOutput(Output output, IntUnaryOperator renaming) {
    if (output.getCopiedVariable() != Output.COMPUTED) {
      return new Output(
          output.column(), getVariable(renaming.applyAsInt(output.getCopiedVariable())));
    }
    Constraint.Member[] guards = new Constraint.Member[output.guards().size()];
    Arrays.setAll(guards, index -> renameMember(output.guards().get(index), renaming));
    return new Output(output.column(), renameTerm(output.term(), renaming), List.of(guards));
  }

  private static Constraint.Member renameMember(
      Constraint.Member member, IntUnaryOperator renaming) {
    return new Constraint.Member(renameTerm(member.term(), renaming), member.domain());
  }
}
