package org.peerquery.storage.summary;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Domain;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Goal;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.MergedSubquery;
import org.peerquery.logic.Output;
import org.peerquery.logic.Selection;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.SummaryProto;
import org.peerquery.wire.PackedValues;

/**
 * Tests one subquery, such as a record fetch, against the filters of a snapshot's {@link SemiJoin
 * semi-joins}.
 *
 * <p>The semi-join of a goal's variable keeps the atom that binds it, one atom that joins that one,
 * and the constants of both. Dropping the other conditions only adds values, so the test is sound
 * for any choice of atoms.
 */
public final class SemiJoinScreen {
  /** Decoding a larger subquery would cost more than the test is likely to save. */
  private static final int MAX_SUBQUERY_BYTES = 32 << 10;

  private final RequestScreen request;
  private final List<Selection.Filter> filters;
  private final DataSummary summary;
  private final Map<SemiJoin, Integer> missingFilters;

  /**
   * @param request only memoizes the conversions and hashes of values
   * @param missingFilters receives each semi-join whose filter the test lacks, with the bytes of
   *     its column's filter
   */
  public SemiJoinScreen(
      RequestScreen request,
      List<Selection.Filter> filters,
      DataSummary summary,
      Map<SemiJoin, Integer> missingFilters) {
    this.request = request;
    this.filters = filters;
    this.summary = summary;
    this.missingFilters = missingFilters;
  }

  /** Returns true only if {@code encoded} has no row that passes the filters. */
  public boolean excludesSubquery(EncodedSubquery encoded) {
    if (filters.isEmpty() || encoded.getBytes().length > MAX_SUBQUERY_BYTES) {
      return false;
    }
    MergedSubquery subquery;
    try {
      subquery = GoalCodec.decodeMergedSubquery(encoded);
    } catch (PeerQueryException malformed) {
      // The replica reports it.
      return false;
    }
    return subquery.layoutFingerprint() == summary.getFingerprint()
        && IntStream.range(0, subquery.goals().length)
            .mapToObj(subquery::getRequiredPart)
            .distinct()
            .allMatch(part -> new PartTest(subquery, part).excludesPart());
  }

  /** The test of one required part. */
  private final class PartTest {
    private final Goal goal;
    private final Atom[] atoms;

    /** The index of each of {@code atoms} in the subquery, which grows away from the record. */
    private final int[] atomRanks;

    PartTest(MergedSubquery subquery, MergedSubquery.Part part) {
      goal = subquery.extractGoal(part);
      atoms = goal.required().getAtomArray();
      atomRanks = part.atoms();
    }

    boolean excludesPart() {
      for (Selection.Filter filter : filters) {
        for (Output output : goal.required().getOutputArray()) {
          if (output.column() == filter.column()
              && request
                  .findPreimages(output.term(), goal.variableCount(), filter.domain())
                  .isExcludedBy(this::excludesVariable)) {
            return true;
          }
        }
      }
      return false;
    }

    private boolean excludesVariable(int variable, Domain domain) {
      for (int index = 0; index < atoms.length; index++) {
        int column = atoms[index].findColumn(variable);
        if (column >= 0) {
          return excludesColumn(index, column, domain);
        }
      }
      return false;
    }

    private boolean excludesColumn(int atomIndex, int column, Domain domain) {
      BloomFilter columnFilter =
          summary.findFilter(DataSummary.createKey(atoms[atomIndex].getTableIndex(), column));
      if (columnFilter == null) {
        return false;
      }
      DomainProbe probe = request.getProbe(domain);
      if (probe.isExcludedBy(columnFilter, summary.hasSpellings())) {
        return true;
      }
      SemiJoin semiJoin = DomainProbe.appliesTo(domain) ? findSemiJoin(atomIndex, column) : null;
      if (semiJoin == null) {
        return false;
      }
      BloomFilter filter = summary.findFilter(semiJoin.computeKey());
      if (filter == null) {
        missingFilters.put(semiJoin, columnFilter.getByteCount());
      }
      return filter != null && probe.isExcludedBy(filter, summary.hasSpellings());
    }

    /** Returns null if neither a join nor a constant restricts the atom. */
    private @Nullable SemiJoin findSemiJoin(int atomIndex, int column) {
      Atom source = atoms[atomIndex];
      int partnerIndex = -1;
      int joinColumn = 0;
      for (int index = 0; index < atoms.length; index++) {
        for (int candidate = 0; index != atomIndex && candidate < source.getWidth(); candidate++) {
          if ((partnerIndex < 0 || atomRanks[index] < atomRanks[partnerIndex])
              && atoms[index].findColumn(source.getVariable(candidate)) >= 0) {
            partnerIndex = index;
            joinColumn = candidate;
          }
        }
      }
      var semiJoin = SummaryProto.SemiJoin.newBuilder().setSource(projectAtom(source, column));
      if (partnerIndex >= 0) {
        Atom partner = atoms[partnerIndex];
        semiJoin
            .setJoinColumn(joinColumn)
            .setPartner(projectAtom(partner, partner.findColumn(source.getVariable(joinColumn))));
      } else if (semiJoin.getSource().getConditionsCount() == 0) {
        return null;
      }
      return new SemiJoin(semiJoin.build().toByteString());
    }

    private SummaryProto.SemiJoin.Projection projectAtom(Atom atom, int column) {
      var projection =
          SummaryProto.SemiJoin.Projection.newBuilder()
              .setTableIndex(atom.getTableIndex())
              .setColumn(column);
      for (int index = 0; index < atom.getWidth(); index++) {
        Object constant = findConstant(atom.getVariable(index));
        if (constant != null) {
          projection.addConditions(
              SummaryProto.SemiJoin.Condition.newBuilder()
                  .setColumn(index)
                  .setValue(PackedValues.packValue(constant)));
        }
      }
      return projection.build();
    }

    private @Nullable Object findConstant(int variable) {
      Conjunction part = goal.required();
      for (int index = 0; index < part.getDomains().length; index++) {
        Domain domain = part.getDomains()[index];
        if (part.getBoundedVariables()[index] == variable
            && !domain.allowsKeys()
            && domain.intervals().size() == 1
            && domain.intervals().getFirst().isPoint()) {
          return domain.intervals().getFirst().low();
        }
      }
      return null;
    }
  }
}
