package org.peerquery.logic;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ValueFunction;
import org.peerquery.wire.ByteReader;
import org.peerquery.wire.ByteWriter;

/**
 * The header of an encoded subquery that names, for each result column, the stored columns that all
 * its values are copied or reversibly converted from. A peer that has the preimage of a filter's
 * value in none of them can reply without decoding the goals. A false header only costs its sender
 * rows.
 *
 * <p>For each column it holds 0 if some value is computed in another way, and otherwise one more
 * than the number of sources, followed by them.
 */
public final class OutputSources {
  private static final int MAX_INDEX = 1 << 16;
  private static final int CONVERTED_TAG = 1;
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

  @SuppressWarnings("ArrayRecordComponent") // Compared only by findPreimage.
  private record Inversion(byte[] conversion, Domain domain, @Nullable Domain preimage) {}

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
    ByteReader reader = new ByteReader(encoded.getBytes());
    if (reader.readByte() != GoalCodec.FORMAT_VERSION
        || reader.readLong() != layoutFingerprint
        || filter.column() < 0
        || filter.column() >= reader.readCount()) {
      return false;
    }
    skipColumns(reader, filter.column());
    int sourceCount = reader.readIndex(MAX_SOURCES + 2) - 1;
    boolean excluded = sourceCount >= 0;
    for (int index = 0; index < sourceCount; index++) {
      excluded &= excludesSource(reader, filter.domain(), test);
    }
    return excluded;
  }

  private static boolean excludesSource(ByteReader reader, Domain domain, SourceTest test) {
    int tableIndex = reader.readIndex(MAX_INDEX);
    int taggedColumn = reader.readIndex(2 * MAX_INDEX);
    if ((taggedColumn & CONVERTED_TAG) == 0) {
      return test.excludesDomain(tableIndex, taggedColumn >> 1, domain);
    }
    Domain preimage = findPreimage(reader.readBytes(), domain);
    return preimage != null && test.excludesDomain(tableIndex, taggedColumn >> 1, preimage);
  }

  @SuppressWarnings("ReferenceEquality") // The peers of one request share its domain.
  private static @Nullable Domain findPreimage(byte[] conversion, Domain domain) {
    Inversion last = lastInversion;
    if (last != null && last.domain() == domain && Arrays.equals(last.conversion(), conversion)) {
      return last.preimage();
    }
    @Nullable Domain[] preimages = new Domain[CONVERSION_VARIABLE_COUNT];
    DomainPushdown.pushDomain(
        GoalCodec.readTerm(new ByteReader(conversion), preimages.length), domain, preimages);
    lastInversion = new Inversion(conversion, domain, preimages[0]);
    return preimages[0];
  }

  static void writeSources(ByteWriter writer, List<Goal> goals) {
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
    writer.writeVarint(columnCount);
    for (int column = 0; column < columnCount; column++) {
      writer.writeVarint(counts[column] + 1L);
      for (int index = 0; index < counts[column]; index++) {
        Source source = sources[column * MAX_SOURCES + index];
        Term conversion = source.conversion();
        writer.writeVarint(source.tableIndex());
        writer.writeVarint(2L * source.column() + (conversion == null ? 0 : CONVERTED_TAG));
        if (conversion != null) {
          ByteWriter termWriter = new ByteWriter();
          GoalCodec.writeTerm(termWriter, conversion);
          writer.writeBytes(termWriter.toByteArray());
        }
      }
    }
  }

  static void skipSources(ByteReader reader) {
    skipColumns(reader, reader.readCount());
  }

  private static void skipColumns(ByteReader reader, int columnCount) {
    for (int column = 0; column < columnCount; column++) {
      for (int remaining = reader.readIndex(MAX_SOURCES + 2) - 1; remaining > 0; remaining--) {
        reader.readVarint();
        if ((reader.readVarint() & CONVERTED_TAG) != 0) {
          reader.readBytes();
        }
      }
    }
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
