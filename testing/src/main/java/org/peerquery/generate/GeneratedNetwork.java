package org.peerquery.generate;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.peerquery.generate.SchemaGenerator.Family;
import org.peerquery.generate.Topology.Link;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;

/**
 * The layouts and the initial mappings of a seeded network, in memory. Immutable and without I/O.
 */
public final class GeneratedNetwork {
  private final NetworkSpec spec;
  private final List<String> peerNames;
  private final List<PeerSchema> schemas = new ArrayList<>();
  private final List<MappingSpec> mappings = new ArrayList<>();
  private final int[] linkCounts;
  private final Corpus corpus;

  public GeneratedNetwork(NetworkSpec spec) {
    this.spec = spec;
    Permutation towns = new Permutation(spec.seed(), Vocabulary.TOWN_COUNT);
    peerNames =
        IntStream.range(0, spec.peerCount())
            .mapToObj(peer -> Vocabulary.formatTown((int) towns.mapForward(peer)))
            .toList();
    corpus = new Corpus(spec, peerNames);
    Random random = new Random(SeededHash.computeHash(spec.seed(), -2));
    List<Link> links = Topology.drawLinks(spec.peerCount(), random);
    linkCounts = new int[spec.peerCount()];
    for (Link link : links) {
      addMapping(link.first(), link.second(), random);
      addMapping(link.second(), link.first(), random);
    }
    int[] spellings = drawSpellings(links, random);
    for (int peer = 0; peer < spec.peerCount(); peer++) {
      Family family = SeededHash.chooseElement(spec.seed() + 1, peer, List.of(Family.values()));
      schemas.add(
          new SchemaGenerator(SeededHash.computeHash(spec.seed(), peer))
              .generateSchema(
                  peerNames.get(peer),
                  family,
                  (spellings[peer] & 1) != 0,
                  (spellings[peer] & 2) != 0));
    }
  }

  public NetworkSpec getSpec() {
    return spec;
  }

  /** Returns the names in the order of the peer indexes that this package uses. */
  public List<String> getPeerNames() {
    return peerNames;
  }

  public Layout getLayout(int peer) {
    return schemas.get(peer).layout();
  }

  public List<MappingSpec> getMappings() {
    return Collections.unmodifiableList(mappings);
  }

  public String formatMapping(MappingSpec mapping) {
    return new MappingWriter(mapping, getSchema(mapping.source()), getSchema(mapping.target()))
        .formatMapping();
  }

  /** Returns all peers, the largest hub first. */
  public List<Integer> listPeersByLinkCount() {
    return IntStream.range(0, linkCounts.length)
        .boxed()
        .sorted(Comparator.comparingInt(peer -> -linkCounts[peer]))
        .toList();
  }

  /** Returns the shared letters of {@code peer} in canonical spelling. */
  public List<Row> listLettersAtPeer(int peer, List<Field> fields) {
    return IntStream.range(0, spec.sharedLetterCount())
        .mapToObj(number -> corpus.getLetter(peer, number).projectFields(fields))
        .toList();
  }

  /**
   * Returns the letters by {@code person} at all peers in canonical spelling, whatever the
   * mappings.
   */
  public List<Row> listLettersBySender(int person, List<Field> fields) {
    return corpus.listLettersBySender(person).stream()
        .map(letter -> letter.projectFields(fields))
        .toList();
  }

  /**
   * Returns SQL that replaces a biography at {@code peer}, and so writes an index that joins
   * search. No letter has its identifier, so no expected answer changes.
   */
  public String formatWrite(int peer, long revision) {
    PeerSchema schema = getSchema(peer);
    return "DELETE FROM %1$s WHERE %2$s = '%3$s'; INSERT INTO %1$s (%2$s, %4$s) VALUES ('%3$s', 'Revision %5$s')"
        .formatted(
            schema.biographyTable(),
            schema.biographyIdentifier(),
            schema.conventions().encodeValue(Field.SENDER_IDENTIFIER, corpus.getIdentifier(-1)),
            schema.getStorage(Field.BIOGRAPHY).column(),
            revision);
  }

  PeerSchema getSchema(int peer) {
    return schemas.get(peer);
  }

  Corpus getCorpus() {
    return corpus;
  }

  private void addMapping(int source, int target, Random random) {
    mappings.add(
        MappingSpec.drawMapping(
            peerNames.get(source) + "_to_" + peerNames.get(target), source, target, random));
    linkCounts[target]++;
  }

  /**
   * Gives peers other name (bit 0) or identifier (bit 1) forms until enough links need functions.
   */
  private int[] drawSpellings(List<Link> links, Random random) {
    int[] spellings = new int[spec.peerCount()];
    while (links.stream()
            .filter(link -> spellings[link.first()] != spellings[link.second()])
            .count()
        < spec.functionShare() * links.size()) {
      spellings[random.nextInt(spellings.length)] = 1 + random.nextInt(3);
    }
    return spellings;
  }
}
