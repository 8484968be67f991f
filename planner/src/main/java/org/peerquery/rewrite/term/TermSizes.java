package org.peerquery.rewrite.term;

import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Interval;
import org.peerquery.logic.Output;
import org.peerquery.logic.Term;
import org.peerquery.logic.TextPattern;
import org.peerquery.model.ValueFunction;

/** Estimates the memory of terms, goals and their constants. */
public final class TermSizes {
  private static final int VALUE_BYTES = 48;

  /** The limit of {@link #measureTree}. It allows 32,768 nodes, or the constants of any request. */
  static final long MAX_TREE_SIZE = 32 << 20;

  private static final int NODE_SIZE = 1 << 10;

  private TermSizes() {}

  /**
   * Measures the cost of traversing or encoding {@code term}, in which a shared subterm counts at
   * each use.
   */
  static long measureTree(Term term) {
    long size = NODE_SIZE;
    if (term instanceof Term.Constant constant) {
      size += estimateValue(constant.value());
    } else if (term instanceof Term.Call call) {
      size += estimateFunction(call.function());
      for (int index = 0; index < call.getArgumentCount(); index++) {
        size += measureTree(call.getArgument(index));
      }
    }
    return size;
  }

  /** Like {@link #measureTree}, for the term and the guards of {@code output}. */
  public static long measureOutput(Output output) {
    long size = measureTree(output.term());
    for (Constraint.Member guard : output.guards()) {
      size += measureTree(guard.term());
    }
    return size;
  }

  /** Returns the estimated bytes of the constants in {@code goal}. */
  public static long estimateConstants(Goal goal) {
    long[] byteCount = {0};
    visitConstants(goal, (_, bytes) -> byteCount[0] += bytes);
    return byteCount[0];
  }

  /** Passes each value, function and domain of {@code goal} on, with its estimated bytes. */
  public static void visitConstants(Goal goal, ObjLongConsumer<Object> visitor) {
    for (Conjunction part : Goals.listParts(goal)) {
      part.constraints().forEach(constraint -> visitConstraint(constraint, visitor));
      part.outputs().forEach(output -> visitConstants(output, visitor));
    }
  }

  public static void visitConstants(Output output, ObjLongConsumer<Object> visitor) {
    visitTerm(output.term(), visitor);
    output.guards().forEach(guard -> visitConstraint(guard, visitor));
  }

  private static void visitConstraint(Constraint constraint, ObjLongConsumer<Object> visitor) {
    switch (constraint) {
      case Constraint.Member member -> {
        visitTerm(member.term(), visitor);
        visitor.accept(member.domain(), estimateDomain(member.domain()));
      }
      case Constraint.Equal equal -> {
        visitTerm(equal.left(), visitor);
        visitTerm(equal.right(), visitor);
      }
    }
  }

  private static void visitTerm(Term term, ObjLongConsumer<Object> visitor) {
    if (term instanceof Term.Constant constant) {
      visitor.accept(constant.value(), estimateValue(constant.value()));
    } else if (term instanceof Term.Call call) {
      visitor.accept(call.function(), estimateFunction(call.function()));
      call.arguments().forEach(argument -> visitTerm(argument, visitor));
    }
  }

  private static long estimateDomain(Domain domain) {
    long byteCount = 0;
    for (Interval interval : domain.intervals()) {
      byteCount += estimateValue(interval.low()) + estimateValue(interval.high());
    }
    for (TextPattern pattern : domain.patterns()) {
      byteCount += estimateValue(pattern.toString());
    }
    return byteCount;
  }

  private static long estimateFunction(ValueFunction function) {
    return switch (function) {
      case ValueFunction.CodeList list -> {
        long byteCount = estimateValue(list.otherwise());
        for (ValueFunction.Code code : list.codes()) {
          byteCount += estimateValue(code.input()) + estimateValue(code.output());
        }
        yield byteCount;
      }
      case ValueFunction.NullIf nullIf -> estimateValue(nullIf.value());
      case ValueFunction.FormatText format -> estimateTemplate(format.segments());
      case ValueFunction.ParseText parse -> estimateTemplate(parse.segments());
      case ValueFunction.Cast _,
          ValueFunction.Arithmetic _,
          ValueFunction.PeriodFunction _,
          ValueFunction.OneWay _ ->
          0;
    };
  }

  private static long estimateTemplate(List<String> segments) {
    long byteCount = 0;
    for (String segment : segments) {
      byteCount += estimateValue(segment);
    }
    return byteCount;
  }

  private static long estimateValue(@Nullable Object value) {
    return VALUE_BYTES + (value instanceof String text ? 2L * text.length() : 0);
  }
}
