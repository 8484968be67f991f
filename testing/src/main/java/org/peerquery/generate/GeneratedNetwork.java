package org.peerquery.generate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.generate.Topology.Link;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Row;
import org.peerquery.sql.MappingParser;

/**
 * The layouts and the initial mappings of a seeded network, in memory. Immutable and without I/O.
 * The letters are created on first use.
 */
public final class GeneratedNetwork {
  private final NetworkSpec spec;
  private final List<String> peerNames;
  private final List<PeerSchema> schemas = new ArrayList<>();
  private final List<MappingSpec> mappings = new ArrayList<>();
  private final int[] linkCounts;
  private final Persons persons;
  private @Nullable Corpus corpus;

  public GeneratedNetwork(NetworkSpec spec) {
    this.spec = spec;
    Permutation towns = new Permutation(spec.seed(), Vocabulary.TOWN_COUNT);
    peerNames =
        IntStream.range(0, spec.peerCount())
            .mapToObj(peer -> Vocabulary.formatTown((int) towns.mapForward(peer)))
            .toList();
    persons = new Persons(spec);
    linkCounts = new int[spec.peerCount()];
    Random random = new Random(SeededHash.computeHash(spec.seed(), -2));
    List<Link> links = Topology.drawLinks(spec.peerCount(), spec.profile(), random);
    Spelling[] spellings = drawSpellings(links, random);
    for (int peer = 0; peer < spec.peerCount(); peer++) {
      schemas.add(
          new SchemaGenerator(
                  SeededHash.computeHash(spec.seed(), peer), spec.profile(), spellings[peer])
              .generateSchema(peerNames.get(peer)));
    }
    for (Link link : links) {
      addMapping(link.first(), link.second(), random);
      addMapping(link.second(), link.first(), random);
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
    return new MappingWriter(
            mapping, spec.profile(), getSchema(mapping.source()), getSchema(mapping.target()))
        .formatMapping();
  }

  /** Parses all mappings, and returns version 1 of the graph. */
  public MappingGraph createGraph() {
    SortedMap<String, Layout> layouts = new TreeMap<>();
    schemas.forEach(schema -> layouts.put(schema.peer(), schema.layout()));
    SortedMap<String, Mapping> parsed = new TreeMap<>();
    mappings.parallelStream()
        .map(mapping -> parseMapping(mapping, layouts))
        .forEachOrdered(mapping -> parsed.put(mapping.name(), mapping));
    return new MappingGraph(1, layouts, parsed, new TreeMap<>());
  }

  /** Draws a mapping with other losses than it was generated with. */
  public MappingSpec drawEdit(Random random) {
    while (true) {
      MappingSpec original = SeededHash.chooseElement(random, mappings);
      MappingSpec edited =
          MappingSpec.drawMapping(this, original.source(), original.target(), random);
      if (!edited.equals(original)) {
        return edited;
      }
    }
  }

  /** Returns the next version of {@code graph}, which shares all other instances with it. */
  public MappingGraph applyEdit(MappingGraph graph, MappingSpec edited) {
    SortedMap<String, Mapping> parsed = new TreeMap<>(graph.mappings());
    parsed.put(edited.name(), parseMapping(edited, graph.layouts()));
    return new MappingGraph(graph.version() + 1, graph.layouts(), parsed, graph.brokenMappings());
  }

  /** Returns all peers, the largest hub first. */
  public List<Integer> listPeersByLinkCount() {
    return IntStream.range(0, linkCounts.length)
        .boxed()
        .sorted(Comparator.comparingInt(peer -> -linkCounts[peer]))
        .toList();
  }

  /** Returns the shared letters of {@code peer} in canonical spelling, a row for each sender. */
  public List<Row> listLettersAtPeer(int peer, List<Field> fields) {
    return getCorpus().listLettersAtPeer(peer).stream()
        .flatMap(letter -> letter.listBySender().stream())
        .map(letter -> letter.projectFields(fields))
        .toList();
  }

  /**
   * Returns the letters at all peers that satisfy the conditions of {@code query}, in canonical
   * spelling and whatever the mappings. The query must not read a biography.
   */
  public List<Row> listMatchingLetters(LetterQuery query, List<Field> fields) {
    return query.findLetters(getCorpus(), persons).stream()
        .map(letter -> letter.projectFields(fields))
        .toList();
  }

  /**
   * Returns SQL that replaces a row of the letter table at {@code peer}. It has neither a sender
   * nor a date, so no expected answer changes.
   */
  public String formatWrite(int peer, long revision) {
    PeerSchema schema = getSchema(peer);
    FieldStorage shelfmark = schema.getStorage(Field.SHELFMARK);
    return "INSERT OR REPLACE INTO %s (rowid, %s) VALUES (0, 'Accession %s')"
        .formatted(
            schema.letterTable(),
            shelfmark.isInline() ? shelfmark.columns().getFirst() : PeerSchema.REMARKS_COLUMN,
            revision);
  }

  PeerSchema getSchema(int peer) {
    return schemas.get(peer);
  }

  Persons getPersons() {
    return persons;
  }

  synchronized Corpus getCorpus() {
    if (corpus == null) {
      corpus = new Corpus(spec.seed(), persons, schemas);
    }
    return corpus;
  }

  private Mapping parseMapping(MappingSpec mapping, Map<String, Layout> layouts) {
    return MappingParser.parseMapping(mapping.name(), formatMapping(mapping), layouts::get);
  }

  private void addMapping(int source, int target, Random random) {
    mappings.add(MappingSpec.drawMapping(this, source, target, random));
    linkCounts[target]++;
  }

  /** Gives peers other spellings until enough links need functions. */
  private Spelling[] drawSpellings(List<Link> links, Random random) {
    Spelling[] spellings = new Spelling[spec.peerCount()];
    Arrays.fill(spellings, Spelling.CANONICAL);
    while (links.stream()
            .filter(link -> !spellings[link.first()].equals(spellings[link.second()]))
            .count()
        < spec.functionShare() * links.size()) {
      spellings[random.nextInt(spellings.length)] = Spelling.drawSpelling(random, spec.profile());
    }
    return spellings;
  }
}
