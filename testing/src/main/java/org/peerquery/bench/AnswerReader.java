package org.peerquery.bench;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.bench.Topology.Link;
import org.peerquery.model.Row;
import org.peerquery.model.Values;

/**
 * Parses an answer as a stream. Coverage is most of its bytes, so each path is checked on the way
 * and not kept: it must be a chain of mappings from the asker to its peer. Thread-safe.
 */
final class AnswerReader {
  private static final int NO_PEER = -1;

  private final JsonFactory jsonFactory = new JsonFactory();
  private final Map<String, Integer> peerIndexes = new HashMap<>();
  private final Map<String, Link> mappings = new HashMap<>();
  private final List<String> extraMembers;

  AnswerReader(Topology topology) {
    this(topology, List.of());
  }

  /** An answer may list {@code extraMembers} as excluded, and nowhere else. */
  AnswerReader(Topology topology, List<String> extraMembers) {
    this.extraMembers = extraMembers;
    for (String peer : topology.peerNames()) {
      peerIndexes.put(peer, peerIndexes.size());
    }
    for (Link mapping : topology.mappings()) {
      mappings.put(mapping.name(), mapping);
    }
  }

  /** Throws if {@code body} is no well-formed answer to a query at {@code asker}. */
  ReceivedAnswer readAnswer(byte[] body, int asker) throws IOException {
    return readAnswer(body, asker, null);
  }

  /** Returns the names of the mappings on each peer's paths in a well-formed {@code body}. */
  Map<Integer, Set<String>> readPathMappings(byte[] body, int asker) {
    Map<Integer, Set<String>> names = new HashMap<>();
    try {
      readAnswer(
          body,
          asker,
          (peer, mapping) -> names.computeIfAbsent(peer, _ -> new HashSet<>()).add(mapping.name()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return names;
  }

  /** {@code pathListener} receives each mapping of each path, with the peer that lists the path. */
  private ReceivedAnswer readAnswer(
      byte[] body, int asker, @Nullable BiConsumer<Integer, Link> pathListener) throws IOException {
    String queryId = "";
    String status = "";
    long version = -1;
    long dataVersion = -1;
    List<String> columns = new ArrayList<>();
    List<Row> rows = new ArrayList<>();
    List<BitSet> sources = new ArrayList<>();
    BitSet covered = new BitSet();
    Map<Integer, String> unreached = new TreeMap<>();
    int[] listingCounts = new int[peerIndexes.size()];
    CompactPaths compactPaths = new CompactPaths(pathListener);
    try (JsonParser parser = jsonFactory.createParser(body)) {
      parser.nextToken();
      for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
        parser.nextToken();
        switch (field) {
          case "query_id" -> queryId = parser.getText();
          case "status" -> status = parser.getText();
          case "version" -> version = parser.getLongValue();
          case "data_version" -> dataVersion = parser.getLongValue();
          case "columns" -> {
            while (hasNextElement(parser)) {
              columns.add(parser.getText());
            }
          }
          case "rows" -> {
            while (hasNextElement(parser)) {
              rows.add(readRow(parser));
            }
          }
          case "sources" -> {
            while (hasNextElement(parser)) {
              sources.add(readPeers(parser));
            }
          }
          case "covered" ->
              readCoverage(
                  parser, asker, listingCounts, compactPaths, (peer, _) -> covered.set(peer));
          case "unreached" ->
              readCoverage(parser, asker, listingCounts, compactPaths, unreached::put);
          case "path_tree" -> compactPaths.readTree(parser);
          case "excluded" -> readExclusions(parser, listingCounts);
          default -> parser.skipChildren();
        }
      }
      compactPaths.checkPaths(parser, asker);
    }
    return new ReceivedAnswer(
        queryId,
        status,
        version,
        dataVersion,
        columns,
        rows,
        sources,
        covered,
        unreached,
        Arrays.stream(listingCounts).boxed().toList());
  }

  private static Row readRow(JsonParser parser) throws IOException {
    List<@Nullable Object> cells = new ArrayList<>();
    while (hasNextElement(parser)) {
      cells.add(
          switch (parser.currentToken()) {
            case VALUE_NULL -> null;
            case VALUE_STRING -> parser.getText();
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT ->
                Values.normalizeNumber(parser.getDecimalValue());
            case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
            default -> throw new JsonParseException(parser, "unexpected cell " + parser.getText());
          });
    }
    return new Row(cells.toArray());
  }

  private BitSet readPeers(JsonParser parser) throws IOException {
    BitSet peers = new BitSet();
    while (hasNextElement(parser)) {
      peers.set(readPeer(parser));
    }
    return peers;
  }

  private int readPeer(JsonParser parser) throws IOException {
    Integer peer = peerIndexes.get(parser.getText());
    if (peer == null) {
      throw new JsonParseException(parser, "unknown peer " + parser.getText());
    }
    return peer;
  }

  private void readCoverage(
      JsonParser parser,
      int asker,
      int[] listingCounts,
      CompactPaths compactPaths,
      BiConsumer<Integer, String> addPeer)
      throws IOException {
    while (hasNextElement(parser)) {
      int peer = NO_PEER;
      int origin = NO_PEER;
      String reason = "";
      for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
        parser.nextToken();
        switch (field) {
          case "peer" -> peer = readPeer(parser);
          case "reason" -> reason = parser.getText();
          case "paths" ->
              origin =
                  parser.nextToken() == JsonToken.VALUE_NUMBER_INT
                      ? compactPaths.readNumbers(parser, peer)
                      : readCommonOrigin(parser, asker, compactPaths.pathListener);
          default -> parser.skipChildren();
        }
      }
      if (peer == NO_PEER || origin != peer) {
        throw new JsonParseException(parser, "a coverage entry has no path that ends at its peer");
      }
      listingCounts[peer]++;
      addPeer.accept(peer, reason);
    }
  }

  private void readExclusions(JsonParser parser, int[] listingCounts) throws IOException {
    while (hasNextElement(parser)) {
      for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
        parser.nextToken();
        if (field.equals("peers")) {
          while (hasNextElement(parser)) {
            if (!extraMembers.contains(parser.getText())) {
              listingCounts[readPeer(parser)]++;
            }
          }
        } else {
          parser.skipChildren();
        }
      }
    }
  }

  private int readCommonOrigin(
      JsonParser parser, int asker, @Nullable BiConsumer<Integer, Link> pathListener)
      throws IOException {
    int origin = NO_PEER;
    for (; parser.currentToken() == JsonToken.START_ARRAY; parser.nextToken()) {
      int peer = asker;
      List<Link> path = new ArrayList<>();
      while (hasNextElement(parser)) {
        path.add(readMapping(parser));
        peer = followMapping(parser, peer, path.getLast());
      }
      for (int index = 0; pathListener != null && index < path.size(); index++) {
        pathListener.accept(peer, path.get(index));
      }
      if (origin != NO_PEER && origin != peer) {
        throw new JsonParseException(
            parser, "the paths of a coverage entry end at different peers");
      }
      origin = peer;
    }
    return origin;
  }

  private Link readMapping(JsonParser parser) throws IOException {
    Link mapping = mappings.get(parser.getText());
    if (mapping == null) {
      throw new JsonParseException(parser, "unknown mapping " + parser.getText());
    }
    return mapping;
  }

  private static int followMapping(JsonParser parser, int peer, Link mapping) throws IOException {
    if (mapping.target() != peer) {
      throw new JsonParseException(
          parser, "mapping " + mapping.name() + " does not continue its path");
    }
    return mapping.source();
  }

  /** The paths of the compact form, which are checked once {@code path_tree} has been read. */
  private final class CompactPaths {
    private final @Nullable BiConsumer<Integer, Link> pathListener;
    private final List<Link> namedMappings = new ArrayList<>();
    private final IntStream.Builder parents = IntStream.builder();
    private final IntStream.Builder nameIndexes = IntStream.builder();

    /** Pairs of a path's number and the peer that lists it. */
    private final IntStream.Builder listings = IntStream.builder();

    CompactPaths(@Nullable BiConsumer<Integer, Link> pathListener) {
      this.pathListener = pathListener;
    }

    /** Reads from the current number to the end of its array, and returns {@code peer}. */
    int readNumbers(JsonParser parser, int peer) throws IOException {
      do {
        listings.add(parser.getIntValue()).add(peer);
      } while (hasNextElement(parser));
      return peer;
    }

    void readTree(JsonParser parser) throws IOException {
      for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
        parser.nextToken();
        while (hasNextElement(parser)) {
          switch (field) {
            case "names" -> namedMappings.add(readMapping(parser));
            case "parents" -> parents.add(parser.getIntValue());
            case "mappings" -> nameIndexes.add(parser.getIntValue());
            default -> throw new JsonParseException(parser, "unknown field " + field);
          }
        }
      }
    }

    void checkPaths(JsonParser parser, int asker) throws IOException {
      int[] parentNumbers = parents.build().toArray();
      int[] indexes = nameIndexes.build().toArray();
      int[] pairs = listings.build().toArray();
      int[] origins = new int[parentNumbers.length + 1];
      origins[0] = asker;
      try {
        for (int number = 1; number < origins.length; number++) {
          int parentOrigin = origins[Objects.checkIndex(parentNumbers[number - 1], number)];
          origins[number] =
              followMapping(parser, parentOrigin, namedMappings.get(indexes[number - 1]));
        }
        for (int index = 0; index < pairs.length; index += 2) {
          if (origins[pairs[index]] != pairs[index + 1]) {
            throw new JsonParseException(
                parser, "path " + pairs[index] + " does not end at its peer");
          }
          for (int number = pairs[index];
              pathListener != null && number > 0;
              number = parentNumbers[number - 1]) {
            pathListener.accept(pairs[index + 1], namedMappings.get(indexes[number - 1]));
          }
        }
      } catch (IndexOutOfBoundsException e) {
        throw new JsonParseException(parser, "a number is outside path_tree", e);
      }
    }
  }

  private static boolean hasNextElement(JsonParser parser) throws IOException {
    JsonToken token = parser.nextToken();
    if (token == null) {
      throw new JsonParseException(parser, "expected the end of an array");
    }
    return token != JsonToken.END_ARRAY;
  }
}
