package org.peerquery.generate;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.peerquery.generate.ExpectedAnswer.Derivation;
import org.peerquery.generate.PathEffects.Edge;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Row;

/**
 * Computes expected answers for one version of the mappings from their {@link MappingSpec}s and the
 * seed, without SQL, databases or the planner. Thread-safe.
 */
public final class AnswerOracle {
  private static final int MAX_EDIT_ATTEMPTS = 100_000;

  private final GeneratedNetwork network;
  private final Corpus corpus;
  private final List<MappingSpec> mappings;
  private final List<List<Edge>> edgesByTarget = new ArrayList<>();

  /** Expires, so that the oracles of past versions hold little memory. */
  private final Cache<Integer, PathEffects> effectsByAsker =
      Caffeine.newBuilder()
          .expireAfterAccess(Duration.ofMinutes(1))
          .scheduler(Scheduler.systemScheduler())
          .build();

  /** A change of one mapping, with a query whose answer it changes. */
  public record Edit(MappingSpec mapping, LetterQuery affectedQuery) {}

  public AnswerOracle(GeneratedNetwork network) {
    this(network, network.getMappings());
  }

  private AnswerOracle(GeneratedNetwork network, List<MappingSpec> mappings) {
    this.network = network;
    this.mappings = mappings;
    corpus = network.getCorpus();
    for (int peer = 0; peer < network.getSpec().peerCount(); peer++) {
      edgesByTarget.add(new ArrayList<>());
    }
    for (MappingSpec mapping : mappings) {
      edgesByTarget
          .get(mapping.target())
          .add(PathEffects.createEdge(mapping, network.getSchema(mapping.source())));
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
    return computeAnswer(query, List.of());
  }

  /** Returns the answer while the peers also store {@code accessions}. */
  public ExpectedAnswer computeAnswer(LetterQuery query, List<Accession> accessions) {
    List<Letter> letters = new ArrayList<>(query.findLetters(corpus, network.getPersons()));
    for (Accession accession : accessions) {
      if (accession.matchesQuery(query)) {
        letters.add(accession.getLetter());
      }
    }
    PathEffects effects =
        effectsByAsker.get(query.asker(), asker -> new PathEffects(asker, edgesByTarget));
    int requiredFields = query.getRequiredFields();
    boolean requiresBiography = query.requiresBiography();
    boolean joinsBiography = requiresBiography || query.selectsBiography();
    List<Derivation> derivations = new ArrayList<>();
    Grouping grouping = query.grouping();
    for (Letter letter : letters) {
      List<Integer> arrivingFields = effects.listArrivingFields(letter);
      if (grouping != null) {
        // A count has conditions only on the sender's name, which every path delivers.
        if (!arrivingFields.isEmpty()) {
          derivations.add(
              new Derivation(
                  computeGroup(grouping, letter, arrivingFields),
                  letter.getPeer(),
                  letter.getPeer()));
        }
        continue;
      }
      int biographyPeer = corpus.getBiographyPeer(letter.getSender());
      for (int fields : arrivingFields) {
        if ((requiredFields & ~fields) != 0) {
          continue;
        }
        if (!requiresBiography) {
          addDerivation(derivations, query, letter, fields, letter.getPeer());
        }
        if (joinsBiography
            && Field.SENDER_IDENTIFIER.isIn(fields)
            && effects.deliversBiographies(biographyPeer)) {
          int withBiography = fields | Field.createMask(Field.BIOGRAPHICAL_FIELDS);
          addDerivation(derivations, query, letter, withBiography, biographyPeer);
        }
      }
    }
    BitSet requiredPeers = new BitSet();
    // A row needs a known cell, and these are the outputs that every path delivers.
    int shownFields = Field.createMask(query.outputs()) & (requiredFields | Field.SENDER.getBit());
    for (int peer = 0;
        (shownFields != 0 || grouping != null) && peer < edgesByTarget.size();
        peer++) {
      requiredPeers.set(
          peer,
          effects.hasUnfilteredPath(peer, network.getSchema(peer).fieldMask(), requiredFields));
    }
    for (Derivation derivation : derivations) {
      requiredPeers.set(derivation.letterPeer());
      requiredPeers.set(derivation.biographyPeer());
    }
    return new ExpectedAnswer(query, derivations, requiredPeers);
  }

  /**
   * Draws edits until one alters the by-person answer at the mapping's target for a frequently
   * requested sender.
   */
  public Edit drawEdit(Random random) {
    return drawEdit(random, _ -> true);
  }

  /** Like {@link #drawEdit(Random)}, for a mapping whose target {@code isEditable} accepts. */
  public Edit drawEdit(Random random, IntPredicate isEditable) {
    Workload workload = new Workload(network, random.nextLong());
    for (int attempt = 0; attempt < MAX_EDIT_ATTEMPTS; attempt++) {
      MappingSpec edited = network.drawEdit(random);
      if (!isEditable.test(edited.target())) {
        continue;
      }
      AnswerOracle editedOracle = applyEdit(edited);
      for (int person = 0; person < Math.min(5, network.getPersons().getCount()); person++) {
        LetterQuery query = workload.createFullQuery(edited.target(), person);
        if (!computeAnswer(query).listRows().equals(editedOracle.computeAnswer(query).listRows())) {
          return new Edit(edited, query);
        }
      }
    }
    throw new PeerQueryException(
        ErrorCode.INVALID_CONFIGURATION,
        "no edit of a single mapping changes an answer; generate more peers or more data");
  }

  private Row computeGroup(Grouping grouping, Letter letter, List<Integer> arrivingFields) {
    return new Row(
        switch (grouping) {
          case TOTAL -> new Object[0];
          case ARCHIVE -> new Object[] {network.getPeerNames().get(letter.getPeer())};
          case YEAR ->
              letter.getValue(Field.DATE) instanceof String date
                      && arrivingFields.stream().anyMatch(Field.DATE::isIn)
                  ? new Object[] {Long.valueOf(date.substring(0, 4))}
                  : new Object[1];
        });
  }

  /** Adds the row that shows {@code fields} of {@code letter}, unless it has no known cell. */
  private void addDerivation(
      List<Derivation> derivations, LetterQuery query, Letter letter, int fields, int secondPeer) {
    PeerSchema schema = network.getSchema(query.asker());
    @Nullable Object[] cells = new Object[query.outputs().size()];
    boolean hasKnownCell = false;
    for (int column = 0; column < cells.length; column++) {
      Field field = query.outputs().get(column);
      if (field.isIn(fields)) {
        cells[column] =
            field.isBiographical()
                ? network.getPersons().getBiographyValue(letter.getSender(), field)
                : schema.encodeOutput(field, Objects.requireNonNull(letter.getValue(field)));
        hasKnownCell = true;
      }
    }
    if (hasKnownCell) {
      derivations.add(new Derivation(new Row(cells), letter.getPeer(), secondPeer));
    }
  }
}
