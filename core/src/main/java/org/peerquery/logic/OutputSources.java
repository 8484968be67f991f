package org.peerquery.logic;

import static org.peerquery.wire.Messages.checkIndex;
import static org.peerquery.wire.Messages.parseMessage;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ValueFunction;
import org.peerquery.proto.SubqueryProto;
import org.peerquery.proto.SubqueryProto.SubqueryHeader;
import org.peerquery.wire.Messages;

/**
 * The header of an encoded subquery that names, for each result column, the stored columns that all
 * its values are copied or reversibly converted from. A peer that has the preimage of a filter's
 * value in none of them can reply without decoding the goals. A false header only costs its sender
 * rows.
 */
public final class OutputSources {

  private static final int CONVERSION_VARIABLE_COUNT = 2;
  private static final int MAX_SOURCES = 4;
  private static final int COMPUTED = -1;

  /**
   * @param conversion the output as a term in which variable 0 is this column and variable 1 is any
   *     other, or null for a copy
   */
  private record Source(int tableIndex, int column, @Nullable Term conversion) {}

  /** Tests stored columns against a domain. */
  public interface SourceTest {
    boolean excludesDomain(int tableIndex, int column, Domain domain);
  }

  private record Inversion(ByteString conversion, Domain domain, @Nullable Domain preimage) {}

  /**
   * If the asker's spelling is the unusual one, a relay needs the same inversion for each of its
   * peers in turn.
   */
  private static volatile @Nullable Inversion lastInversion;

  private OutputSources() {}

  /**
   * Returns whether {@code encoded} is for the given layout and {@code test} excludes {@code
   * filter} from each source of its column.
   */
  public static boolean excludesFilter(
      EncodedSubquery encoded, long layoutFingerprint, Selection.Filter filter, SourceTest test) {
    SubqueryHeader header = Messages.parseFirstField(SubqueryHeader.parser(), encoded.getBytes());
    if (header == null
        || header.getLayoutFingerprint() != layoutFingerprint
        || !header.getCopiedColumnsList().contains(filter.column())) {
      return false;
    }
    Messages.checkRevision(header.getRequiredRevision());
    boolean excluded = true;
    int sourceCount = 0;
    for (SubqueryHeader.Source source : header.getSourcesList()) {
      if (source.getResultColumn() == filter.column()) {
        checkIndex(sourceCount++, MAX_SOURCES);
        excluded &= excludesSource(source, filter.domain(), test);
      }
    }
    return excluded;
  }

  private static boolean excludesSource(
      SubqueryHeader.Source source, Domain domain, SourceTest test) {
    int tableIndex = checkIndex(source.getTableIndex(), GoalCodec.MAX_INDEX);
    int column = checkIndex(source.getColumn(), GoalCodec.MAX_INDEX);
    Domain preimage =
        source.getConversion().isEmpty() ? domain : findPreimage(source.getConversion(), domain);
    return preimage != null && test.excludesDomain(tableIndex, column, preimage);
  }

  @SuppressWarnings("ReferenceEquality") // The peers of one request share its domain.
  private static @Nullable Domain findPreimage(ByteString conversion, Domain domain) {
    Inversion last = lastInversion;
    if (last != null && last.domain() == domain && last.conversion().equals(conversion)) {
      return last.preimage();
    }
    @Nullable Domain[] preimages = new Domain[CONVERSION_VARIABLE_COUNT];
    Term term =
        new GoalDecoder(preimages.length, 0)
            .decodeTerm(parseMessage(SubqueryProto.Term.parser(), conversion), 0);
    DomainPushdown.pushDomain(term, domain, preimages);
    lastInversion = new Inversion(conversion, domain, preimages[0]);
    return preimages[0];
  }

  static SubqueryHeader createHeader(Subquery subquery) {
    List<Goal> goals = subquery.goals();
    int columnCount = goals.isEmpty() ? 0 : goals.get(0).columnCount();
    int[] counts = new int[columnCount];
    Source[] sources = new Source[columnCount * MAX_SOURCES];
    for (Goal goal : goals) {
      addSources(goal.required(), goal.required(), counts, sources);
      for (Conjunction[] group : goal.getGroupArrays()) {
        for (Conjunction alternative : group) {
          addSources(alternative, goal.required(), counts, sources);
        }
      }
    }
    SubqueryHeader.Builder header =
        SubqueryHeader.newBuilder().setLayoutFingerprint(subquery.layoutFingerprint());
    for (int column = 0; column < columnCount; column++) {
      if (counts[column] != COMPUTED) {
        header.addCopiedColumns(column);
      }
      for (int index = 0; index < counts[column]; index++) {
        header.addSources(encodeSource(column, sources[column * MAX_SOURCES + index]));
      }
    }
    return header.build();
  }

  private static SubqueryHeader.Source encodeSource(int resultColumn, Source source) {
    Term conversion = source.conversion();
    return SubqueryHeader.Source.newBuilder()
        .setResultColumn(resultColumn)
        .setTableIndex(source.tableIndex())
        .setColumn(source.column())
        .setConversion(
            conversion == null
                ? ByteString.EMPTY
                : GoalCodec.convertTerm(conversion).toByteString())
        .build();
  }

  private static void addSources(
      Conjunction part, Conjunction required, int[] counts, Source[] sources) {
    for (Output output : part.getOutputArray()) {
      int column = output.column();
      if (column >= counts.length || counts[column] == COMPUTED) {
        continue;
      }
      Source source = findSource(output.term(), part);
      source = source == null ? findSource(output.term(), required) : source;
      int index = 0;
      while (index < counts[column] && !sources[column * MAX_SOURCES + index].equals(source)) {
        index++;
      }
      if (source == null || index == MAX_SOURCES) {
        counts[column] = COMPUTED;
      } else if (index == counts[column]) {
        sources[column * MAX_SOURCES + counts[column]++] = source;
      }
    }
  }

  private static @Nullable Source findSource(Term term, Conjunction part) {
    if (term instanceof Term.Call call && call.function() instanceof ValueFunction.NullIf) {
      return findSource(call.getArgument(0), part);
    }
    Term innermost = term;
    // A code list is long, and a column of codes has nearly every value that a filter asks for.
    while (innermost instanceof Term.Call call
        && !(call.function() instanceof ValueFunction.OneWay)
        && !(call.function() instanceof ValueFunction.CodeList)) {
      innermost = call.getArgument(0);
    }
    if (innermost instanceof Term.Variable variable) {
      for (Atom atom : part.getAtomArray()) {
        for (int column = 0; column < atom.getWidth(); column++) {
          if (atom.getVariable(column) == variable.index()) {
            return new Source(
                atom.getTableIndex(),
                column,
                term instanceof Term.Call ? renameVariables(term, variable.index()) : null);
          }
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
