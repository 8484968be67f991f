package org.peerquery.generate;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.peerquery.generate.ExpectedAnswer.Derivation;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Row;

/**
 * Computes expected answers for one version of the mappings from their {@link MappingSpec}s and the
 * seed, without SQL, databases or the planner. Thread-safe.
 */
public final class AnswerOracle {
  private final GeneratedNetwork network;
  private final List<MappingSpec> mappings;
  private final List<List<MappingSpec>> mappingsByTarget = new ArrayList<>();
  private final Cache<Integer, PathEffects> effectsByAsker =
      Caffeine.newBuilder().softValues().build();

  /** A change of one mapping, with a query whose answer it changes. */
  public record Edit(MappingSpec mapping, LetterQuery affectedQuery) {}

  public AnswerOracle(GeneratedNetwork network) {
    this(network, network.getMappings());
  }

  private AnswerOracle(GeneratedNetwork network, List<MappingSpec> mappings) {
    this.network = network;
    this.mappings = mappings;
    for (int peer = 0; peer < network.getSpec().peerCount(); peer++) {
      mappingsByTarget.add(new ArrayList<>());
    }
    for (MappingSpec mapping : mappings) {
      mappingsByTarget.get(mapping.target()).add(mapping);
    }
  }

  /** Returns the oracle for the graph in which {@code edited} replaces the mapping of its name. */
  public AnswerOracle applyEdit(MappingSpec edited) {
    return new AnswerOracle(
        network,
        mappings.stream()
            .map(mapping -> mapping.name().equals(edited.name()) ? edited : mapping)
            .toList());
  }

  public ExpectedAnswer computeAnswer(LetterQuery query) {
    PathEffects effects =
        effectsByAsker.get(query.asker(), asker -> new PathEffects(asker, mappingsByTarget));
    int requiredFields = query.getRequiredFields();
    boolean joinsBiography = query.joinsBiography();
    BitSet requiredPeers = new BitSet();
    for (int peer = 0; peer < mappingsByTarget.size(); peer++) {
      requiredPeers.set(peer, effects.hasUnfilteredPath(peer, requiredFields));
    }
    List<Derivation> derivations = new ArrayList<>();
    for (int sender : query.senders()) {
      for (Letter letter : network.getCorpus().listLettersBySender(sender)) {
        if ((joinsBiography && letter.getValue(Field.SENDER_IDENTIFIER) == null)
            || !query.conditions().stream().allMatch(condition -> condition.testLetter(letter))) {
          continue;
        }
        int biographyPeer =
            joinsBiography ? network.getCorpus().getBiographyPeer(sender) : letter.getPeer();
        for (int lostFields : effects.listLostFields(letter)) {
          Row row =
              (lostFields & requiredFields) == 0 ? projectLetter(letter, lostFields, query) : null;
          if (row != null) {
            derivations.add(new Derivation(row, letter.getPeer(), biographyPeer));
            requiredPeers.set(letter.getPeer());
            requiredPeers.set(biographyPeer);
          }
        }
      }
    }
    return new ExpectedAnswer(query, derivations, requiredPeers);
  }

  /**
   * Draws a mapping and its new filter and lost field with the generator's probabilities, until the
   * change alters the by-person answer at the mapping's target for a frequently requested sender.
   */
  public Edit drawEdit(Random random) {
    Workload workload = new Workload(network, random.nextLong());
    for (int attempt = 0; attempt < 100_000; attempt++) {
      MappingSpec current = SeededHash.chooseElement(random, mappings);
      MappingSpec edited =
          MappingSpec.drawMapping(current.name(), current.source(), current.target(), random);
      if (edited.equals(current)) {
        continue;
      }
      AnswerOracle editedOracle = applyEdit(edited);
      for (int person = 0; person < Math.min(20, network.getCorpus().getPersonCount()); person++) {
        LetterQuery query = workload.createQuery(QueryKind.BY_PERSON, current.target(), person);
        if (!computeAnswer(query).listRows().equals(editedOracle.computeAnswer(query).listRows())) {
          return new Edit(edited, query);
        }
      }
    }
    throw new PeerQueryException(
        ErrorCode.INVALID_CONFIGURATION,
        "no edit of a single mapping changes an answer; generate more peers or more data");
  }

  /** Returns null for a row with no known cell. */
  private @Nullable Row projectLetter(Letter letter, int lostFields, LetterQuery query) {
    Conventions conventions = network.getSchema(query.asker()).conventions();
    @Nullable Object[] cells = new Object[query.outputs().size()];
    boolean hasKnownCell = false;
    for (int column = 0; column < cells.length; column++) {
      Field field = query.outputs().get(column);
      cells[column] =
          (lostFields & field.getBit()) == 0
              ? conventions.encodeValue(field, letter.getValue(field))
              : null;
      hasKnownCell |= cells[column] != null;
    }
    return hasKnownCell ? new Row(cells) : null;
  }
}
