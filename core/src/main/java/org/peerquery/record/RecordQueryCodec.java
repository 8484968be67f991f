package org.peerquery.record;

import static org.peerquery.wire.Messages.checkIndex;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.peerquery.logic.Domain;
import org.peerquery.logic.DomainCodec;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.Term;
import org.peerquery.proto.RecordProto;
import org.peerquery.wire.Messages;

/**
 * Converts a locator's structure and a shape, whose numbers are local, to and from record.proto.
 */
final class RecordQueryCodec {
  record Decoded(Locator.Structure structure, BitSet shape) {}

  private static final int MAX_PATH_COUNT = 1_024;

  private final BitSet shape;
  private final RecordProto.RecordQuery.Builder encoded = RecordProto.RecordQuery.newBuilder();
  private final Map<JoinPath, Integer> pathIndexes = new HashMap<>();

  private RecordQueryCodec(BitSet shape) {
    this.shape = shape;
  }

  static ByteString encodeQuery(Locator.Structure structure, BitSet shape) {
    RecordSchema schema = structure.anchor().getSchema();
    RecordQueryCodec codec = new RecordQueryCodec(shape);
    codec.addPath(structure.anchor());
    schema.listPaths(shape).forEach(codec::addPath);
    for (Locator.Branch branch : structure.branches()) {
      var encodedBranch = codec.encoded.addBranchesBuilder().setPath(codec.addPath(branch.path()));
      int columnCount = schema.getColumnCount(branch.path().getTableIndex());
      for (Term term : branch.terms()) {
        var encodedTerm = encodedBranch.addTermsBuilder();
        if (term instanceof Term.Variable(int column)) {
          encodedTerm.setColumn(column);
        } else {
          encodedTerm.setConversion(GoalCodec.encodeConversion(term, columnCount));
        }
      }
    }
    shape.get(0, schema.getFirstPathId()).stream().forEach(codec.encoded::addColumns);
    return codec.encoded.setLayoutFingerprint(schema.getLayoutFingerprint()).build().toByteString();
  }

  /** Throws {@code MALFORMED_MESSAGE} unless {@code bytes} are a query for {@code schema}. */
  static Decoded decodeQuery(ByteString bytes, RecordSchema schema) {
    var query = Messages.parseMessage(RecordProto.RecordQuery.parser(), bytes);
    Messages.checkRevision(query.getRequiredRevision());
    if (query.getLayoutFingerprint() != schema.getLayoutFingerprint()) {
      throw Messages.createError("the shared records are of another layout");
    }
    checkIndex(query.getPathsCount() - 1L, MAX_PATH_COUNT);
    BitSet shape = new BitSet();
    query.getColumnsList().forEach(id -> shape.set(checkIndex(id, schema.getFirstPathId())));
    List<JoinPath> paths = new ArrayList<>();
    for (RecordProto.RecordQuery.Path path : query.getPathsList()) {
      paths.add(schema.internPath(decodeStep(path, paths, schema)));
      if (path.getIsIncluded()) {
        shape.set(paths.getLast().getUntestedPath().getId());
      }
    }
    List<Locator.Branch> branches = new ArrayList<>();
    for (RecordProto.RecordQuery.Branch branch : query.getBranchesList()) {
      JoinPath path = paths.get(checkIndex(branch.getPath(), paths.size()));
      int columnCount = schema.getColumnCount(path.getTableIndex());
      branches.add(
          new Locator.Branch(
              path,
              Messages.convertAll(
                  branch.getTermsList(),
                  term ->
                      term.getConversion().isEmpty()
                          ? new Term.Variable(checkIndex(term.getColumn(), columnCount))
                          : GoalCodec.decodeConversion(term.getConversion(), columnCount))));
    }
    return new Decoded(new Locator.Structure(paths.getFirst(), branches), shape);
  }

  private static JoinPath.Step decodeStep(
      RecordProto.RecordQuery.Path path, List<JoinPath> earlierPaths, RecordSchema schema) {
    int tableIndex = checkIndex(path.getTableIndex(), schema.getLayout().tables().size());
    if (earlierPaths.isEmpty()) {
      return new JoinPath.Step(null, tableIndex, List.of(), Map.of());
    }
    JoinPath parent = earlierPaths.get(checkIndex(path.getParent(), earlierPaths.size()));
    int columnCount = schema.getColumnCount(tableIndex);
    List<JoinPath.ColumnPair> equalities = new ArrayList<>();
    for (int index = 1; index < path.getEqualitiesCount(); index += 2) {
      equalities.add(
          new JoinPath.ColumnPair(
              checkIndex(
                  path.getEqualities(index - 1), schema.getColumnCount(parent.getTableIndex())),
              checkIndex(path.getEqualities(index), columnCount)));
    }
    if (equalities.isEmpty()) {
      throw Messages.createError("a join of the shared records has no equality");
    }
    Map<Integer, Domain> tests = new TreeMap<>();
    for (RecordProto.RecordQuery.Test test : path.getTestsList()) {
      tests.put(
          checkIndex(test.getColumn(), columnCount), DomainCodec.decodeDomain(test.getDomain()));
    }
    return new JoinPath.Step(parent, tableIndex, equalities, tests);
  }

  /** Returns the index of {@code path}, which follows its parent. */
  private int addPath(JoinPath path) {
    Integer knownIndex = pathIndexes.get(path);
    if (knownIndex != null) {
      return knownIndex;
    }
    JoinPath.Step step = path.getStep();
    int parentIndex = step.parent() == null ? 0 : addPath(step.parent());
    var encodedPath =
        encoded
            .addPathsBuilder()
            .setParent(parentIndex)
            .setTableIndex(step.tableIndex())
            .setIsIncluded(shape.get(path.getId()));
    step.equalities()
        .forEach(
            pair -> encodedPath.addEqualities(pair.parentColumn()).addEqualities(pair.column()));
    step.tests()
        .forEach(
            (column, domain) -> {
              encodedPath
                  .addTestsBuilder()
                  .setColumn(column)
                  .setDomain(DomainCodec.encodeDomain(domain));
              encoded.setRequiredRevision(
                  Math.max(
                      encoded.getRequiredRevision(), DomainCodec.findRequiredRevision(domain)));
            });
    pathIndexes.put(path, pathIndexes.size());
    return pathIndexes.size() - 1;
  }
}
