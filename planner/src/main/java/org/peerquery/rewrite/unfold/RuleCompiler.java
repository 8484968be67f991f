package org.peerquery.rewrite.unfold;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Interner;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.keys.KeyedRule;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Interval;
import org.peerquery.logic.LikePattern;
import org.peerquery.logic.PeriodPattern;
import org.peerquery.logic.SearchPattern;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.logic.WordPattern;
import org.peerquery.model.Condition;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Expression;
import org.peerquery.model.Layout;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Select;
import org.peerquery.rewrite.term.Lists;
import org.peerquery.rewrite.term.Variables;

/** Turns a {@link Select} into a union of {@link CompiledRule}s by disjunctive normal form. */
public final class RuleCompiler {
  private static final int MAX_DISJUNCT_COUNT = 256;
  private static final int MAX_LISTED_VALUE_COUNT = 1 << 21;

  /** The line of a select that is no rule of a mapping. */
  private static final int QUERY_LINE = 0;

  private static final List<Constraint> UNSATISFIABLE =
      List.of(new Constraint.Member(new Term.Constant(false), Domain.KEYS));

  // Mappings repeat a few hundred heads and conditions. Shared ones stay in the processor's cache.
  private static final Interner<CompiledRule.Head> HEADS = Interner.newWeakInterner();
  private static final LoadingCache<List<Constraint>, CompiledRule.Conditions> CONDITIONS =
      Caffeine.newBuilder()
          .weakValues()
          .executor(Runnable::run)
          .build(CompiledRule.Conditions::ofConstraints);

  private final Select select;
  private final List<KeyedRule.Choice> choices;
  private final int line;
  private final int[] firstVariables;
  private long listedValueCount;

  private RuleCompiler(Select select, List<KeyedRule.Choice> choices, int line, Layout layout) {
    if (select.from().size() >= Long.SIZE) {
      throw new PeerQueryException(
          ErrorCode.TOO_LARGE,
          "a SELECT joins " + select.from().size() + " tables; the limit is " + (Long.SIZE - 1));
    }
    this.select = select;
    this.choices = choices;
    this.line = line;
    firstVariables = new int[select.from().size() + 1];
    for (int index = 0; index < select.from().size(); index++) {
      int width = layout.tables().get(select.from().get(index).tableIndex()).columns().size();
      firstVariables[index + 1] = firstVariables[index] + width + 1;
    }
  }

  public static List<CompiledRule> compileSelect(Select select, Layout layout) {
    return new RuleCompiler(select, List.of(), QUERY_LINE, layout).compileRules();
  }

  /**
   * Compiles the branches of a query. Each alternative will get its own copy of an {@code IN} list.
   */
  public static List<CompiledRule> compileBranches(List<Select> branches, Layout layout) {
    List<CompiledRule> rules = new ArrayList<>();
    long listedValueCount = 0;
    for (Select branch : branches) {
      RuleCompiler compiler = new RuleCompiler(branch, List.of(), QUERY_LINE, layout);
      compiler.listedValueCount = listedValueCount;
      rules.addAll(compiler.compileRules());
      listedValueCount = compiler.listedValueCount;
    }
    return rules;
  }

  /** {@code layout} is the extended layout of the rule's source. */
  public static List<CompiledRule> compileRule(KeyedRule rule, Layout layout) {
    return new RuleCompiler(rule.select(), rule.choices(), rule.line(), layout).compileRules();
  }

  private List<CompiledRule> compileRules() {
    // A variant picks one disjunct for each optional table's ON, and a last one for the rest.
    List<List<List<Constraint>>> variants = List.of(List.of());
    List<Condition> required = new ArrayList<>(List.of(select.where()));
    for (Select.From from : select.from()) {
      List<List<Constraint>> disjuncts =
          convertCondition(from.optional() ? from.on() : Condition.TRUE, false);
      variants =
          computeProduct(
              variants, wrapEach(disjuncts.isEmpty() ? List.of(UNSATISFIABLE) : disjuncts));
      if (!from.optional()) {
        required.add(from.on());
      }
    }
    return computeProduct(variants, wrapEach(convertCondition(new Condition.And(required), false)))
        .stream()
        .map(this::compileVariant)
        .toList();
  }

  private void countListedValues(List<Constraint> constraints) {
    for (Constraint constraint : constraints) {
      listedValueCount +=
          constraint instanceof Constraint.Member member ? member.domain().intervals().size() : 0;
    }
    if (listedValueCount > MAX_LISTED_VALUE_COUNT) {
      throw new PeerQueryException(
          ErrorCode.TOO_LARGE,
          "the alternatives of the OR conditions together have more than "
              + MAX_LISTED_VALUE_COUNT
              + " listed values; use fewer OR conditions, or split the IN list among several queries");
    }
  }

  private CompiledRule compileVariant(List<List<Constraint>> variant) {
    if (line == QUERY_LINE) {
      variant.forEach(this::countListedValues);
    }
    long[] dependencies = new long[select.from().size()];
    List<CompiledRule.SourceTable> tables = new ArrayList<>();
    long requiredTables = 0;
    for (int index = 0; index < dependencies.length; index++) {
      Select.From from = select.from().get(index);
      dependencies[index] = (1L << index) | findTables(variant.get(index), dependencies);
      requiredTables |= from.optional() ? 0 : dependencies[index];
      tables.add(
          new CompiledRule.SourceTable(
              from.tableIndex(),
              firstVariables[index],
              firstVariables[index + 1] - firstVariables[index] - 1,
              CONDITIONS.get(variant.get(index)),
              dependencies[index]));
    }
    requiredTables |= findTables(variant.getLast(), dependencies);
    CompiledRule.@Nullable Head[] heads = new CompiledRule.Head[select.outputs().size()];
    for (int column = 0; column < heads.length; column++) {
      heads[column] = compileHead(select.outputs().get(column), dependencies, requiredTables);
    }
    for (int index = 0; index < choices.size(); index++) {
      List<CompiledRule.Head> alternatives = new ArrayList<>();
      for (Expression key : choices.get(index).alternatives()) {
        CompiledRule.Head alternative = compileHead(key, dependencies, requiredTables);
        if (alternative != null) {
          alternatives.add(alternative);
        }
      }
      for (int column : choices.get(index).targetColumns()) {
        heads[column] =
            alternatives.isEmpty()
                ? null
                : alternatives.getFirst().withChoice(new CompiledRule.Choice(index, alternatives));
      }
    }
    return new CompiledRule(
        tables.toArray(CompiledRule.SourceTable[]::new),
        requiredTables,
        CONDITIONS.get(variant.getLast()),
        heads,
        firstVariables[dependencies.length],
        choices.size(),
        select.storedOnly(),
        line);
  }

  private CompiledRule.@Nullable Head compileHead(
      Expression output, long[] dependencies, long requiredTables) {
    List<Expression> arguments =
        output instanceof Expression.MakeKey key ? key.arguments() : List.of(output);
    List<Term> terms = convertExpressions(arguments);
    if (terms == null) {
      return null;
    }
    BitSet rows = new BitSet();
    long[] tables = {0};
    for (int index = 0; index < terms.size(); index++) {
      rows.set(index, arguments.get(index) instanceof Expression.WholeRow);
      Terms.visitVariables(terms.get(index), read -> tables[0] |= dependencies[findTable(read)]);
    }
    int variable =
        terms.size() == 1 && rows.isEmpty() && terms.getFirst() instanceof Term.Variable sole
            ? sole.index()
            : Variables.NONE;
    return HEADS.intern(
        new CompiledRule.Head(
            output instanceof Expression.MakeKey key ? key.label().intern() : null,
            variable,
            terms,
            rows,
            tables[0] & ~requiredTables,
            null));
  }

  private long findTables(List<Constraint> constraints, long[] dependencies) {
    long[] tables = {0};
    for (Constraint constraint : constraints) {
      Terms.visitVariables(constraint, variable -> tables[0] |= dependencies[findTable(variable)]);
    }
    return tables[0];
  }

  private int findTable(int variable) {
    int position = Arrays.binarySearch(firstVariables, variable);
    return position >= 0 ? position : -position - 2;
  }

  /** Returns the disjuncts under which {@code condition} is true, or false if {@code negated}. */
  private List<List<Constraint>> convertCondition(Condition condition, boolean negated) {
    return switch (condition) {
      case Condition.And and -> convertOperands(and.operands(), negated, !negated);
      case Condition.Or or -> convertOperands(or.operands(), negated, negated);
      case Condition.Not not -> convertCondition(not.operand(), !negated);
      case Condition.Equal equal -> {
        List<Term> sides = convertExpressions(List.of(equal.left(), equal.right()));
        yield sides == null
            ? List.of()
            : List.of(List.of(new Constraint.Equal(sides.getFirst(), sides.getLast())));
      }
      case Condition.NotNull notNull -> convertTest(notNull.operand(), Domain.NOT_NULL, false);
      case Condition.Compare compare ->
          convertTest(compare.operand(), convertComparison(compare), negated);
      case Condition.In in -> convertTest(in.operand(), Domain.ofPoints(in.values()), negated);
      case Condition.Match match ->
          convertTest(
              match.operand(),
              Domain.ofPattern(WordPattern.parsePattern(match.pattern(), negated)),
              false);
      case Condition.Search search -> convertSearch(search);
      case Condition.Overlaps overlaps ->
          convertTest(
              overlaps.operand(),
              Domain.ofPattern(new PeriodPattern(overlaps.period(), negated)),
              false);
      case Condition.Like like ->
          convertTest(
              like.operand(),
              Domain.ofPattern(new LikePattern(like.pattern(), like.ignoreCase(), negated)),
              false);
    };
  }

  /** Returns the disjuncts of the candidates, which the coordinator tests. */
  private List<List<Constraint>> convertSearch(Condition.Search search) {
    List<Domain> domains = SearchPattern.findCandidateDomains(search);
    if (domains == null) {
      return List.of(List.of());
    }
    List<List<Constraint>> disjuncts = new ArrayList<>();
    for (Domain domain : domains) {
      search.operands().forEach(operand -> disjuncts.addAll(convertTest(operand, domain, false)));
    }
    return disjuncts;
  }

  private List<List<Constraint>> convertOperands(
      List<Condition> operands, boolean negated, boolean conjunctive) {
    if (conjunctive) {
      List<List<Constraint>> product = List.of(List.of());
      for (Condition operand : operands) {
        product = computeProduct(product, convertCondition(operand, negated));
      }
      return product;
    }
    List<List<Constraint>> disjuncts = new ArrayList<>();
    Map<Term, List<Interval>> intervalsByTerm = new LinkedHashMap<>();
    for (Condition operand : operands) {
      for (List<Constraint> disjunct : convertCondition(operand, negated)) {
        Constraint.Member range = mergeRanges(disjunct);
        if (range == null) {
          disjuncts.add(disjunct);
        } else {
          intervalsByTerm
              .computeIfAbsent(range.term(), _ -> new ArrayList<>())
              .addAll(range.domain().intervals());
        }
      }
    }
    intervalsByTerm.forEach(
        (term, intervals) ->
            disjuncts.add(List.of(new Constraint.Member(term, Domain.ofIntervals(intervals)))));
    return disjuncts;
  }

  /** Returns the single constraint that equals {@code disjunct}, if it only bounds one term. */
  private static Constraint.@Nullable Member mergeRanges(List<Constraint> disjunct) {
    Constraint.Member merged = null;
    for (Constraint constraint : disjunct) {
      if (!(constraint instanceof Constraint.Member member)
          || member.domain().allowsKeys()
          || !member.domain().patterns().isEmpty()
          || (merged != null && !merged.term().equals(member.term()))) {
        return null;
      }
      merged =
          merged == null
              ? member
              : new Constraint.Member(
                  member.term(), merged.domain().intersectDomain(member.domain()));
    }
    return merged;
  }

  private List<List<Constraint>> convertTest(
      Expression operand, Domain domain, boolean complemented) {
    Term term = convertExpression(operand);
    return term == null
        ? List.of()
        : List.of(
            List.of(
                new Constraint.Member(term, complemented ? domain.complementValues() : domain)));
  }

  private static Domain convertComparison(Condition.Compare compare) {
    Object value = compare.value();
    return switch (compare.operator()) {
      case EQUAL -> Domain.ofPoints(List.of(value));
      case NOT_EQUAL -> Domain.ofPoints(List.of(value)).complementValues();
      case LESS -> Domain.ofIntervals(List.of(new Interval(null, false, value, false)));
      case LESS_OR_EQUAL -> Domain.ofIntervals(List.of(new Interval(null, false, value, true)));
      case GREATER -> Domain.ofIntervals(List.of(new Interval(value, false, null, false)));
      case GREATER_OR_EQUAL -> Domain.ofIntervals(List.of(new Interval(value, true, null, false)));
    };
  }

  /** Returns null for an expression that is always NULL. */
  private @Nullable Term convertExpression(Expression expression) {
    return switch (expression) {
      case Expression.ColumnRef column ->
          Variables.getVariable(firstVariables[column.fromIndex()] + column.columnIndex());
      case Expression.WholeRow row ->
          Variables.getVariable(firstVariables[row.fromIndex() + 1] - 1);
      case Expression.Literal literal ->
          literal.value() == null ? null : new Term.Constant(literal.value());
      case Expression.Call call -> {
        List<Term> arguments = convertExpressions(call.arguments());
        yield arguments == null ? null : new Term.Call(call.function(), arguments);
      }
      case Expression.MakeKey key ->
          throw new IllegalArgumentException("nested MAKE_KEY '" + key.label() + "'");
    };
  }

  private @Nullable List<Term> convertExpressions(List<Expression> expressions) {
    List<Term> terms = new ArrayList<>();
    for (Expression expression : expressions) {
      Term term = convertExpression(expression);
      if (term == null) {
        return null;
      }
      terms.add(term);
    }
    return List.copyOf(terms);
  }

  private static <T> List<List<T>> wrapEach(List<T> elements) {
    return elements.stream().map(element -> List.of(element)).toList();
  }

  /** Returns each concatenation of one list from {@code left} with one from {@code right}. */
  private static <T> List<List<T>> computeProduct(List<List<T>> left, List<List<T>> right) {
    if ((long) left.size() * right.size() > MAX_DISJUNCT_COUNT) {
      throw new PeerQueryException(
          ErrorCode.TOO_LARGE,
          "the OR conditions of a SELECT combine into more than "
              + MAX_DISJUNCT_COUNT
              + " cases; use IN, or split the statement");
    }
    List<List<T>> product = new ArrayList<>();
    for (List<T> prefix : left) {
      for (List<T> suffix : right) {
        product.add(List.copyOf(Lists.concatenateLists(prefix, suffix)));
      }
    }
    return product;
  }
}
