package org.peerquery.conformance.cycles;

import static org.peerquery.conformance.cycles.CycleBody.INNER;
import static org.peerquery.conformance.cycles.CycleBody.LEFT;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.peerquery.reference.CaseFile;
import org.peerquery.reference.CaseFile.CaseQuery;

/** A ring of peers, which {@link CycleEnumeration} can rebuild from its name. */
public final class CycleNetwork {
  private static final int MAX_MAPPING_COUNT_OF_SMALL_RING = 4;

  private record Edge(CyclePeer source, CyclePeer target, CycleMapping.Style style) {}

  private final String name;
  private final List<CyclePeer> peers;
  private final SortedMap<String, Edge> edges = new TreeMap<>();

  /** Maps each peer to the next, and also back if {@code isTwoWay}. */
  CycleNetwork(
      String name, List<CyclePeer> peers, boolean isTwoWay, Supplier<CycleMapping.Style> styles) {
    this.name = name;
    this.peers = peers;
    for (int index = 0; index < peers.size(); index++) {
      CyclePeer peer = peers.get(index);
      CyclePeer next = peers.get((index + 1) % peers.size());
      edges.put(peer.name() + "_to_" + next.name(), new Edge(peer, next, styles.get()));
      if (isTwoWay) {
        edges.put(next.name() + "_to_" + peer.name(), new Edge(next, peer, styles.get()));
      }
    }
  }

  public String getName() {
    return name;
  }

  /** Returns the case without expected rows. Its comment lists all choices. */
  public CaseFile generateCase() {
    StringJoiner comment = new StringJoiner("; ");
    SortedMap<String, CaseFile.Peer> catalogs = new TreeMap<>();
    List<CaseQuery> queries = new ArrayList<>();
    for (CyclePeer peer : peers) {
      comment.add(
          "%s: %s %s %s".formatted(peer.name(), peer.shape(), peer.encoding(), peer.features()));
      catalogs.put(peer.name(), CycleCatalog.createCatalog(peer));
      queries.add(generateQuery(peer, peer.listNameFields(), false));
      queries.add(generateQuery(peer, List.of("gnd"), true));
      queries.add(generateQuery(peer, List.of(), true));
    }
    SortedMap<String, String> mappings = new TreeMap<>();
    edges.forEach(
        (mapping, edge) -> {
          CycleMapping.Style style = edge.style();
          comment.add(
              "%s: %s %s %s"
                  .formatted(mapping, style.personKey(), style.joinStyle(), style.features()));
          mappings.put(mapping, CycleMapping.generateSql(edge.source(), edge.target(), style));
        });
    return new CaseFile(name, comment.toString(), catalogs, mappings, queries);
  }

  /**
   * Asks for the letters whose sender agrees with the first person on {@code filterFields}: for
   * their titles, or if {@code isWide} for all fields, through optional joins.
   */
  private CaseQuery generateQuery(CyclePeer peer, List<String> filterFields, boolean isWide) {
    Map<String, String> letter = CycleBody.getLetterFields(peer);
    List<String> outputs = new ArrayList<>(List.of(letter.get("title")));
    // In a larger ring, the reference evaluator takes minutes for both roles of all letters.
    boolean isReduced =
        isWide
            && peer.shape().hasMultiplyingJoins()
            && edges.size() > MAX_MAPPING_COUNT_OF_SMALL_RING;
    List<String> roles = isReduced && filterFields.isEmpty() ? List.of("sender") : peer.roles();
    if (isWide) {
      outputs.add(letter.get("shelf"));
      for (String role : roles) {
        Map<String, String> person = CycleBody.getPersonFields(peer, role);
        peer.listPersonFields().forEach(field -> outputs.add(person.get(field)));
      }
    }
    List<String> filterColumns =
        filterFields.stream().map(CycleBody.getPersonFields(peer, "sender")::get).toList();
    String attributeJoin = isWide ? LEFT : INNER;
    CycleBody body = new CycleBody(peer, "", outputs + " " + filterColumns);
    body.readLetters(attributeJoin)
        .joinPersons("sender", filterFields.isEmpty() ? LEFT : INNER, attributeJoin);
    if (isWide && roles.contains("recipient")) {
      body.joinPersons("recipient", LEFT, LEFT);
    }
    if (isReduced && !filterFields.isEmpty()) {
      body.addCondition(letter.get("title") + " = 'Letter a1'");
    }
    filterColumns.forEach(column -> body.addCondition(column + " = ?"));
    return new CaseQuery(
        peer.name(),
        "SELECT " + String.join(", ", outputs) + body.formatClauses(),
        filterFields.stream()
            .map(field -> peer.encoding().encodeField(CycleCatalog.PERSONS.getFirst(), field))
            .toList(),
        List.of(),
        null,
        null);
  }
}
