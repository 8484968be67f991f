package org.peerquery.logic;

import static org.peerquery.wire.Messages.checkIndex;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import org.peerquery.logic.MergedSubquery.Expression;
import org.peerquery.logic.MergedSubquery.Part;
import org.peerquery.model.ValueFunction;
import org.peerquery.proto.SubqueryProto;
import org.peerquery.proto.SubqueryProto.Expressions.Kind;
import org.peerquery.wire.Messages;
import org.peerquery.wire.PackedValues;

/** Decodes the tables of one message, and checks each index and the kind that it refers to. */
final class SubqueryDecoder {
  /** Bounds an expression or a part as a tree, which sharing can make exponentially large. */
  private static final int MAX_TREE_SIZE = 1 << 20;

  // Sets of kinds.
  private static final int VARIABLES = 1 << Kind.VARIABLE_VALUE;
  private static final int TERMS = VARIABLES | 1 << Kind.CONSTANT_VALUE | 1 << Kind.CALL_VALUE;
  private static final int MEMBERS = 1 << Kind.MEMBER_VALUE;
  private static final int CONSTRAINTS = MEMBERS | 1 << Kind.EQUAL_VALUE;
  private static final int OUTPUTS = TERMS | 1 << Kind.GUARDED_VALUE;

  private final Expression[] expressions;
  private final int[] depths;
  private final int[] treeSizes;
  private int expressionCount;

  SubqueryDecoder(SubqueryProto.Expressions encoded) {
    int[][] tuples = TupleTable.readTuples(encoded.getTuplesCount(), encoded::getTuples);
    expressions = new Expression[tuples.length];
    depths = new int[tuples.length];
    treeSizes = new int[tuples.length];
    List<Object> constants =
        Messages.convertAll(encoded.getConstantsList(), PackedValues::unpackValue);
    List<ValueFunction> functions =
        decodeDefinitions(encoded.getFunctionsList(), DefinitionCache.FUNCTIONS);
    List<Domain> domains = decodeDefinitions(encoded.getDomainsList(), DefinitionCache.DOMAINS);
    for (; expressionCount < tuples.length; expressionCount++) {
      Expression expression =
          decodeExpression(tuples[expressionCount], constants, functions, domains);
      checkArguments(expression);
      expressions[expressionCount] = expression;
    }
  }

  MergedSubquery decodeSubquery(SubqueryProto.Subquery encoded) {
    int columnCount = checkIndex(encoded.getColumnCount(), GoalCodec.MAX_INDEX);
    int[][] tuples = TupleTable.readTuples(encoded.getAtomsCount(), encoded::getAtoms);
    Atom[] atoms = new Atom[tuples.length];
    for (int index = 0; index < atoms.length; index++) {
      atoms[index] = decodeAtom(tuples[index]);
    }
    tuples = TupleTable.readTuples(encoded.getPartsCount(), encoded::getParts);
    Part[] parts = new Part[tuples.length];
    for (int index = 0; index < parts.length; index++) {
      parts[index] = decodePart(tuples[index], atoms.length, columnCount);
    }
    int[][] groups = TupleTable.readTuples(encoded.getGroupsCount(), encoded::getGroups);
    for (int[] group : groups) {
      checkIndexes(group, 0, parts.length);
    }
    int[][] goals = TupleTable.readTuples(encoded.getGoalsCount(), encoded::getGoals);
    for (int[] goal : goals) {
      checkIndex(getElement(goal, 0), parts.length);
      checkIndexes(goal, 1, groups.length);
    }
    return new MergedSubquery(
        encoded.getHeader().getLayoutFingerprint(),
        columnCount,
        checkIndex(encoded.getLocatorColumnCount(), columnCount + 1),
        expressions,
        atoms,
        parts,
        groups,
        goals);
  }

  /** Returns the last expression, whose only variables are the first {@code variableCount}. */
  Term decodeLastTerm(int variableCount) {
    GoalExtractor extractor = new GoalExtractor(expressions);
    for (int index = 0; index < variableCount; index++) {
      extractor.extractTerm(checkKind(index, VARIABLES));
    }
    Term term = extractor.extractTerm(checkKind(expressionCount - 1, TERMS));
    checkIndex(extractor.getVariableCount(), variableCount + 1);
    return term;
  }

  private static <T> List<T> decodeDefinitions(List<ByteString> encoded, DefinitionCache<T> cache) {
    return Messages.convertAll(encoded, cache::decodeDefinition);
  }

  private static Expression decodeExpression(
      int[] tuple, List<Object> constants, List<ValueFunction> functions, List<Domain> domains) {
    int operand = getElement(tuple, 1);
    int[] arguments = Arrays.copyOfRange(tuple, 2, tuple.length);
    int count = arguments.length;
    if (tuple[0] == Kind.VARIABLE_VALUE && count == 0) {
      return new Expression(Kind.VARIABLE, null, arguments);
    } else if (tuple[0] == Kind.CONSTANT_VALUE && count == 0) {
      return new Expression(Kind.CONSTANT, getDefinition(constants, operand), arguments);
    } else if (tuple[0] == Kind.CALL_VALUE) {
      ValueFunction function = getDefinition(functions, operand);
      FunctionCodec.checkCall(function, count);
      return new Expression(Kind.CALL, function, arguments);
    } else if (tuple[0] == Kind.MEMBER_VALUE && count == 1) {
      return new Expression(Kind.MEMBER, getDefinition(domains, operand), arguments);
    } else if (tuple[0] == Kind.EQUAL_VALUE && count == 2) {
      return new Expression(Kind.EQUAL, null, arguments);
    } else if (tuple[0] == Kind.GUARDED_VALUE && count > 1) {
      return new Expression(Kind.GUARDED, null, arguments);
    }
    throw Messages.createUnknownError(
        "kind " + tuple[0] + " of expression with " + count + " arguments");
  }

  private void checkArguments(Expression expression) {
    int[] arguments = expression.arguments();
    for (int index = 0; index < arguments.length; index++) {
      checkKind(arguments[index], expression.kind() == Kind.GUARDED && index > 0 ? MEMBERS : TERMS);
      depths[expressionCount] = Math.max(depths[expressionCount], depths[arguments[index]] + 1);
    }
    if (expression.kind() == Kind.CALL && depths[expressionCount] > GoalCodec.MAX_TERM_DEPTH) {
      throw Messages.createError("term is nested deeper than " + GoalCodec.MAX_TERM_DEPTH);
    }
    treeSizes[expressionCount] = addTreeSizes(1, arguments);
  }

  private int addTreeSizes(int initialSize, int[] indexes) {
    long size = initialSize;
    for (int index : indexes) {
      size += treeSizes[index];
    }
    if (size > MAX_TREE_SIZE) {
      throw Messages.createError("expressions expand to more than " + MAX_TREE_SIZE + " terms");
    }
    return (int) size;
  }

  private Atom decodeAtom(int[] tuple) {
    int tableIndex = checkIndex(getElement(tuple, 0), GoalCodec.MAX_INDEX);
    int[] variables = new int[tuple.length - 1];
    for (int column = 0; column < variables.length; column++) {
      int variable = tuple[column + 1] - 1;
      variables[column] = variable == Atom.UNUSED ? variable : checkKind(variable, VARIABLES);
    }
    return new Atom(tableIndex, variables, false);
  }

  private Part decodePart(int[] tuple, int atomCount, int columnCount) {
    int[] atoms = readList(tuple, 0);
    checkIndexes(atoms, 0, atomCount);
    int[] constraints = readList(tuple, 1 + atoms.length);
    for (int constraint : constraints) {
      checkKind(constraint, CONSTRAINTS);
    }
    int position = 2 + atoms.length + constraints.length;
    int[] columns = new int[(tuple.length - position + 1) / 2];
    int[] outputs = new int[columns.length];
    for (int index = 0; index < columns.length; index++) {
      columns[index] = checkIndex(tuple[position++], columnCount);
      outputs[index] = checkKind(getElement(tuple, position++), OUTPUTS);
    }
    addTreeSizes(addTreeSizes(0, constraints), outputs);
    return new Part(atoms, constraints, columns, outputs);
  }

  /** Returns the integers whose number is at {@code position}. */
  private static int[] readList(int[] tuple, int position) {
    int length = checkIndex(getElement(tuple, position), tuple.length - position);
    return Arrays.copyOfRange(tuple, position + 1, position + 1 + length);
  }

  private int checkKind(int index, int kinds) {
    Kind kind = expressions[checkIndex(index, expressionCount)].kind();
    if ((1 << kind.getNumber() & kinds) == 0) {
      throw Messages.createError("expression " + index + " has the unexpected kind " + kind);
    }
    return index;
  }

  private static void checkIndexes(int[] indexes, int start, int bound) {
    for (int position = start; position < indexes.length; position++) {
      checkIndex(indexes[position], bound);
    }
  }

  private static int getElement(int[] tuple, int position) {
    return tuple[checkIndex(position, tuple.length)];
  }

  private static <T> T getDefinition(List<T> definitions, int index) {
    return definitions.get(checkIndex(index, definitions.size()));
  }
}
