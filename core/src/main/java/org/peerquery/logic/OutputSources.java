package org.peerquery.logic;

import static org.peerquery.wire.Messages.checkIndex;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ValueFunction;
import org.peerquery.proto.SubqueryProto.SubqueryHeader;
import org.peerquery.wire.Messages;

/**
 * The header of an encoded subquery that names, for each result column that all goals output from
 * their required part, as they do the filtered ones, the stored columns that all its values are
 * copied or reversibly converted from. A peer that has the preimage of a filter's value in none of
 * them can reply without decoding the goals. A false header only costs its sender rows.
 */
public final class OutputSources {

  private static final int CONVERSION_VARIABLE_COUNT = 2;
  private static final int MAX_SOURCES = 64;

  /**
   * @param conversion the output as a term in which variable 0 is this column and variable 1 is any
   *     other, or null for a copy
   */
  private record Source(int tableIndex, int column, @Nullable Term conversion) {}

  /** Tests stored columns against a domain. */
  public interface SourceTest {
    boolean excludesDomain(int tableIndex, int column, Domain domain);

    /** May return the result for an equal {@code term} with another {@code variableCount}. */
    default Preimages findPreimages(Term term, int variableCount, Domain domain) {
      return Preimages.invertTerm(term, variableCount, domain);
    }
  }

  private OutputSources() {}

  /**
   * Returns whether {@code encoded} is for the given layout and {@code test} excludes one of {@code
   * filters} from each source of its column.
   */
  public static boolean excludesFilters(
      EncodedSubquery encoded,
      long layoutFingerprint,
      List<Selection.Filter> filters,
      SourceTest test) {
    SubqueryHeader header =
        filters.isEmpty()
            ? null
            : Messages.parseFirstField(SubqueryHeader.parser(), encoded.getBytes());
    if (header == null || header.getLayoutFingerprint() != layoutFingerprint) {
      return false;
    }
    Messages.checkRevision(header.getRequiredRevision());
    for (Selection.Filter filter : filters) {
      if (filter.domain().isEmpty() || excludesFilter(header, filter, test)) {
        return true;
      }
    }
    return false;
  }

  private static boolean excludesFilter(
      SubqueryHeader header, Selection.Filter filter, SourceTest test) {
    if (!header.getCopiedColumnsList().contains(filter.column())) {
      return false;
    }
    boolean isExcluded = true;
    List<SubqueryHeader.Source> outputSources = new ArrayList<>(2);
    int sourceCount = 0;
    // Every source is tested, so that the peer learns of each column that lacks a filter.
    for (SubqueryHeader.Source source : header.getSourcesList()) {
      if (source.getResultColumn() == filter.column()) {
        checkIndex(sourceCount++, MAX_SOURCES);
        if (!source.getExtendsPrevious() && !outputSources.isEmpty()) {
          isExcluded &= excludesOutput(outputSources, filter.domain(), test);
          outputSources.clear();
        }
        outputSources.add(source);
      }
    }
    return (outputSources.isEmpty() || excludesOutput(outputSources, filter.domain(), test))
        && isExcluded;
  }

  /** {@code sources} are those of one output. */
  private static boolean excludesOutput(
      List<SubqueryHeader.Source> sources, Domain domain, SourceTest test) {
    boolean isExcluded = false;
    WordDisjunction words = null;
    for (SubqueryHeader.Source source : sources) {
      Domain preimage = domain;
      if (!source.getConversion().isEmpty()) {
        Term term = GoalCodec.decodeConversion(source.getConversion(), CONVERSION_VARIABLE_COUNT);
        Preimages preimages = test.findPreimages(term, CONVERSION_VARIABLE_COUNT, domain);
        preimage = preimages.byVariable()[0];
        // The header of an earlier release omits the sources below SPLIT_PART.
        words = callsSplitPart(term) ? null : preimages.words();
      }
      isExcluded |= preimage != null && excludesSource(source, preimage, test);
    }
    // All variables of a disjunction are invertible, so each of them is among the sources.
    return isExcluded
        || (words != null
            && words.excludesColumns(
                sources, (source, wordDomain) -> excludesSource(source, wordDomain, test)));
  }

  private static boolean callsSplitPart(Term term) {
    return term instanceof Term.Call call
        && (call.function() == ValueFunction.OneWay.SPLIT_PART
            || call.arguments().stream().anyMatch(OutputSources::callsSplitPart));
  }

  private static boolean excludesSource(
      SubqueryHeader.Source source, Domain domain, SourceTest test) {
    return test.excludesDomain(
        checkIndex(source.getTableIndex(), GoalCodec.MAX_INDEX),
        checkIndex(source.getColumn(), GoalCodec.MAX_INDEX),
        domain);
  }

  static SubqueryHeader createHeader(Subquery subquery) {
    List<Goal> goals = subquery.goals();
    int columnCount = goals.isEmpty() ? 0 : goals.get(0).columnCount();
    SubqueryHeader.Builder header =
        SubqueryHeader.newBuilder().setLayoutFingerprint(subquery.layoutFingerprint());
    for (int column = 0; column < columnCount; column++) {
      Set<List<Source>> outputs = collectSources(goals, column);
      if (outputs != null) {
        header.addCopiedColumns(column);
        for (List<Source> sources : outputs) {
          for (int index = 0; index < sources.size(); index++) {
            header.addSources(encodeSource(column, sources.get(index), index > 0));
          }
        }
      }
    }
    return header.build();
  }

  /**
   * Returns the sources of each distinct output of {@code column}, or null if the header omits it.
   */
  private static @Nullable Set<List<Source>> collectSources(List<Goal> goals, int column) {
    Set<List<Source>> outputs = new LinkedHashSet<>();
    int sourceCount = 0;
    for (Goal goal : goals) {
      List<Source> sources = List.of();
      for (Output output : goal.required().getOutputArray()) {
        if (output.column() == column) {
          sources = listSources(output.term(), goal.required());
        }
      }
      sourceCount += outputs.add(sources) ? sources.size() : 0;
      if (sources.isEmpty() || sourceCount > MAX_SOURCES) {
        return null;
      }
    }
    return outputs;
  }

  private static SubqueryHeader.Source encodeSource(
      int resultColumn, Source source, boolean extendsPrevious) {
    Term conversion = source.conversion();
    return SubqueryHeader.Source.newBuilder()
        .setResultColumn(resultColumn)
        .setExtendsPrevious(extendsPrevious)
        .setTableIndex(source.tableIndex())
        .setColumn(source.column())
        .setConversion(
            conversion == null
                ? ByteString.EMPTY
                : GoalCodec.encodeConversion(conversion, CONVERSION_VARIABLE_COUNT))
        .build();
  }

  /** Returns no source if {@code term} is computed. */
  private static List<Source> listSources(Term term, Conjunction part) {
    if (term instanceof Term.Call call && call.function() instanceof ValueFunction.NullIf) {
      return listSources(call.getArgument(0), part);
    }
    List<Integer> variables = new ArrayList<>(1);
    collectInvertibleVariables(term, variables);
    List<Source> sources = new ArrayList<>(1);
    for (int variable : variables) {
      // A preimage combines the parts of equal texts, so renaming must keep distinct ones distinct.
      if (countParsedCalls(renameVariables(term, variable)) < countParsedCalls(term)) {
        return List.of();
      }
      Source source = findSource(term, variable, part);
      if (source != null) {
        sources.add(source);
      }
    }
    return sources;
  }

  /** Returns the number of distinct calls in {@code term} that {@code PARSE_TEXT} reads. */
  private static int countParsedCalls(Term term) {
    Set<Term> calls = new LinkedHashSet<>();
    collectParsedCalls(term, calls);
    return calls.size();
  }

  private static void collectParsedCalls(Term term, Set<Term> calls) {
    if (term instanceof Term.Call call) {
      if (call.function() instanceof ValueFunction.ParseText
          && call.getArgument(0) instanceof Term.Call) {
        calls.add(call.getArgument(0));
      }
      call.arguments().forEach(argument -> collectParsedCalls(argument, calls));
    }
  }

  /** A code list is long, and a column of codes has nearly every value that a filter asks for. */
  private static void collectInvertibleVariables(Term term, List<Integer> variables) {
    if (term instanceof Term.Variable variable && !variables.contains(variable.index())) {
      variables.add(variable.index());
    } else if (term instanceof Term.Call call
        && (!(call.function() instanceof ValueFunction.OneWay)
            || WordSource.keepsWords(call.function()))
        && !(call.function() instanceof ValueFunction.CodeList)) {
      for (int index = 0; index < call.getArgumentCount(); index++) {
        collectInvertibleVariables(call.getArgument(index), variables);
      }
    }
  }

  private static @Nullable Source findSource(Term term, int variable, Conjunction part) {
    for (Atom atom : part.getAtomArray()) {
      for (int column = 0; column < atom.getWidth(); column++) {
        if (atom.getVariable(column) == variable) {
          return new Source(
              atom.getTableIndex(),
              column,
              term instanceof Term.Call ? renameVariables(term, variable) : null);
        }
      }
    }
    return null;
  }

  private static Term renameVariables(Term term, int sourceVariable) {
    return switch (term) {
      case Term.Variable variable -> new Term.Variable(variable.index() == sourceVariable ? 0 : 1);
      case Term.Constant constant -> constant;
      case Term.Call call -> {
        List<Term> arguments = new ArrayList<>(call.arguments());
        arguments.replaceAll(argument -> renameVariables(argument, sourceVariable));
        yield new Term.Call(call.function(), arguments);
      }
    };
  }
}
