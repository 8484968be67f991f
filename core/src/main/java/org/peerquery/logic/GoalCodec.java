package org.peerquery.logic;

import java.util.List;
import org.peerquery.wire.ByteReader;
import org.peerquery.wire.ByteWriter;

/**
 * The wire format of goals and subqueries. Equal goals have equal bytes. Decoding checks variable
 * and column indexes; the evaluator checks table indexes against its layout.
 */
public final class GoalCodec {
  /** The deepest nesting of function calls in a term. */
  public static final int MAX_TERM_DEPTH = 128;

  static final int FORMAT_VERSION = 2;
  private static final int MAX_INDEX = 1 << 16;
  private static final int CONSTANT_TAG = 0;
  private static final int CALL_TAG = 1;
  private static final int FIRST_VARIABLE_TAG = 2;

  private GoalCodec() {}

  public static EncodedSubquery encodeSubquery(Subquery subquery) {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(FORMAT_VERSION);
    writer.writeLong(subquery.layoutFingerprint());
    OutputSources.writeSources(writer, subquery.goals());
    writer.writeList(subquery.goals(), goal -> writeGoal(writer, goal));
    return new EncodedSubquery(writer.toByteArray());
  }

  public static Subquery decodeSubquery(EncodedSubquery encoded) {
    ByteReader reader = new ByteReader(encoded.getBytes());
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw reader.createError("unsupported subquery format version " + version);
    }
    long layoutFingerprint = reader.readLong();
    OutputSources.skipSources(reader);
    return new Subquery(layoutFingerprint, reader.readList(() -> readGoal(reader)));
  }

  public static void writeGoal(ByteWriter writer, Goal goal) {
    writer.writeVarint(goal.variableCount());
    writer.writeVarint(goal.columnCount());
    writeConjunction(writer, goal.required());
    writer.writeVarint(goal.getGroupArrays().length);
    for (Conjunction[] group : goal.getGroupArrays()) {
      writer.writeVarint(group.length);
      for (Conjunction alternative : group) {
        writeConjunction(writer, alternative);
      }
    }
  }

  public static Goal readGoal(ByteReader reader) {
    GoalReader parts =
        new GoalReader(reader, reader.readIndex(MAX_INDEX), reader.readIndex(MAX_INDEX));
    Conjunction required = parts.readConjunction();
    Conjunction[][] groups = new Conjunction[reader.readCount()][];
    for (int index = 0; index < groups.length; index++) {
      groups[index] = reader.readList(parts::readConjunction).toArray(Conjunction[]::new);
    }
    return new Goal(parts.variableCount, parts.columnCount, required, groups);
  }

  private static void writeConjunction(ByteWriter writer, Conjunction conjunction) {
    writer.writeVarint(conjunction.getAtomArray().length);
    for (Atom atom : conjunction.getAtomArray()) {
      writer.writeVarint(atom.getTableIndex());
      writer.writeBoolean(atom.isStoredOnly());
      writer.writeVarint(atom.getWidth());
      for (int column = 0; column < atom.getWidth(); column++) {
        writer.writeVarint(atom.getVariable(column) - (long) Atom.UNUSED);
      }
    }
    writer.writeVarint(conjunction.getDomains().length);
    for (int index = 0; index < conjunction.getDomains().length; index++) {
      writer.writeVarint(conjunction.getBoundedVariables()[index]);
      DomainCodec.writeDomain(writer, conjunction.getDomains()[index]);
    }
    writer.writeVarint(conjunction.getOtherConstraints().length);
    for (Constraint constraint : conjunction.getOtherConstraints()) {
      writer.writeBoolean(constraint instanceof Constraint.Member);
      switch (constraint) {
        case Constraint.Member member -> writeMember(writer, member);
        case Constraint.Equal equal -> {
          writeTerm(writer, equal.left());
          writeTerm(writer, equal.right());
        }
      }
    }
    writer.writeVarint(conjunction.getOutputArray().length);
    for (Output output : conjunction.getOutputArray()) {
      writer.writeVarint(output.column());
      writeTerm(writer, output.term());
      writer.writeVarint(output.guards().size());
      for (int index = 0; index < output.guards().size(); index++) {
        writeMember(writer, output.guards().get(index));
      }
    }
  }

  private static void writeMember(ByteWriter writer, Constraint.Member member) {
    writeTerm(writer, member.term());
    DomainCodec.writeDomain(writer, member.domain());
  }

  static Term readTerm(ByteReader reader, int variableCount) {
    return new GoalReader(reader, variableCount, 0).readTerm(0);
  }

  static void writeTerm(ByteWriter writer, Term term) {
    switch (term) {
      case Term.Variable variable ->
          writer.writeVarint((long) FIRST_VARIABLE_TAG + variable.index());
      case Term.Constant constant -> {
        writer.writeVarint(CONSTANT_TAG);
        writer.writeValue(constant.value());
      }
      case Term.Call call -> {
        writer.writeVarint(CALL_TAG);
        writer.writeList(call.arguments(), argument -> writeTerm(writer, argument));
        FunctionCodec.writeFunction(writer, call.function());
      }
    }
  }

  private record GoalReader(ByteReader reader, int variableCount, int columnCount) {
    Conjunction readConjunction() {
      Atom[] atoms = new Atom[reader.readCount()];
      for (int index = 0; index < atoms.length; index++) {
        atoms[index] = readAtom();
      }
      int[] variables = new int[reader.readCount()];
      Domain[] domains = new Domain[variables.length];
      for (int index = 0; index < variables.length; index++) {
        variables[index] = reader.readIndex(variableCount);
        domains[index] = DomainCodec.readDomain(reader);
      }
      Constraint[] constraints = new Constraint[reader.readCount()];
      for (int index = 0; index < constraints.length; index++) {
        constraints[index] =
            reader.readBoolean() ? readMember() : new Constraint.Equal(readTerm(0), readTerm(0));
      }
      Output[] outputs = new Output[reader.readCount()];
      for (int index = 0; index < outputs.length; index++) {
        outputs[index] =
            new Output(
                reader.readIndex(columnCount), readTerm(0), reader.readList(this::readMember));
      }
      return new Conjunction(atoms, variables, domains, constraints, outputs);
    }

    private Atom readAtom() {
      int tableIndex = reader.readIndex(MAX_INDEX);
      boolean storedOnly = reader.readBoolean();
      int[] variables = new int[reader.readCount()];
      for (int column = 0; column < variables.length; column++) {
        variables[column] = reader.readIndex(variableCount + 1) + Atom.UNUSED;
      }
      return new Atom(tableIndex, variables, storedOnly);
    }

    private Constraint.Member readMember() {
      return new Constraint.Member(readTerm(0), DomainCodec.readDomain(reader));
    }

    private Term readTerm(int depth) {
      if (depth > MAX_TERM_DEPTH) {
        throw reader.createError("term is nested deeper than " + MAX_TERM_DEPTH);
      }
      int tag = reader.readIndex(FIRST_VARIABLE_TAG + variableCount);
      if (tag >= FIRST_VARIABLE_TAG) {
        return new Term.Variable(tag - FIRST_VARIABLE_TAG);
      }
      if (tag == CONSTANT_TAG) {
        return new Term.Constant(reader.readValue());
      }
      List<Term> arguments = reader.readList(() -> readTerm(depth + 1));
      return new Term.Call(FunctionCodec.readFunction(reader, arguments.size()), arguments);
    }
  }
}
