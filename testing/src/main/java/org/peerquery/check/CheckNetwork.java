package org.peerquery.check;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Json;
import org.peerquery.model.PeerQueryException;
import org.peerquery.reference.NetworkDirectory;

/**
 * The network that a history is recorded on: a two-way tree with extra links, in which each peer
 * has a table of letters and one of two {@link Bundle}s.
 *
 * <p>Every mapping copies {@code sender} and {@code reply_to}, so an answer about one sender
 * depends on that sender's rows alone, and the verifier chases only those. Every mapping shifts
 * {@code year}, and some add a copy of the source's stored rows with their revision as {@code
 * stamp}. Some write it to {@code revision} of all rows, relayed ones too. So a row shows which
 * version translated it.
 *
 * <p>Exactly one of {@code revision} and {@code no_revision} is NULL in each row, and queries
 * select them together. Otherwise a row with a revision would subsume its copy from a path without
 * one, and hide the loss of that path.
 */
public final class CheckNetwork {
  static final int SENDER_COUNT = 30;
  static final List<String> COLUMNS =
      List.of(
          "shelfmark",
          "sender",
          "year",
          "reply_to",
          "stamp",
          "note",
          "bundle_code",
          "revision",
          "no_revision");
  static final Set<String> INTEGER_COLUMNS = Set.of("year", "bundle_code", "code");

  /** Joins a peer's two tables on shared columns, which takes a round for each table. */
  static final String BUNDLE_QUERY =
      "SELECT a.shelfmark, b.label FROM letter a JOIN bundle b ON b.code = a.bundle_code WHERE a.sender = ?";

  /**
   * A lookup, two pages, two joins across peers, and one within each peer. Text columns that end in
   * "shelfmark" identify stored rows.
   */
  static final List<String> QUERIES =
      List.of(
          "SELECT shelfmark, year, stamp, revision, no_revision FROM letter WHERE sender = ?",
          "SELECT shelfmark, year, stamp, revision, no_revision FROM letter WHERE sender = ? ORDER BY year DESC LIMIT 5",
          "SELECT shelfmark, year, stamp, revision, no_revision FROM letter WHERE sender = ? ORDER BY year DESC LIMIT 10",
          "SELECT a.shelfmark, a.stamp, a.revision, a.no_revision, b.shelfmark AS first_shelfmark, b.year FROM letter a JOIN letter b ON b.shelfmark = a.reply_to WHERE a.sender = ?",
          "SELECT a.shelfmark, b.shelfmark AS first_shelfmark FROM letter a LEFT JOIN letter b ON b.shelfmark = a.reply_to WHERE a.sender = ?",
          BUNDLE_QUERY);

  private static final int MAX_PEER_COUNT = 100;
  private static final Pattern SERVER_URL =
      Pattern.compile("(jdbc:(?:postgresql|mariadb)://[^/]+/)[^?]*(.*)");

  /** Beside each sender's few other rows, these straddle the probes of 256 and 4,096 rows. */
  private static final List<Integer> LARGE_ROW_COUNTS =
      List.of(4200, 4095, 1000, 600, 400, 300, 257, 256, 255, 254);

  private CheckNetwork() {}

  /** A pair of peers that a mapping can connect. */
  record Link(String source, String target) {
    static Link parseName(String mapping) {
      List<String> ends = List.of(mapping.split("_to_", -1));
      return new Link(ends.getFirst(), ends.getLast());
    }

    /** Returns {@code peer} and the peers from which a path of {@code mappings} leads to it. */
    static Set<String> findUpstreamPeers(String peer, Collection<String> mappings) {
      List<Link> links = mappings.stream().map(Link::parseName).toList();
      Set<String> peers = new TreeSet<>(Set.of(peer));
      boolean hasGrown = true;
      while (hasGrown) {
        hasGrown =
            peers.addAll(
                links.stream()
                    .filter(link -> peers.contains(link.target()))
                    .map(Link::source)
                    .toList());
      }
      return peers;
    }

    String formatName() {
      return source + "_to_" + target;
    }
  }

  /**
   * Writes the network into {@code root}, which must not exist, and records its rows in {@code
   * historyDirectory}. The peers use in turn SQLite in WAL mode, SQLite with a rollback journal,
   * and a new database on each of the servers.
   *
   * @param serverUrls JDBC URLs that name a database and a user who may create others
   */
  public static NetworkDirectory createNetwork(
      Path root, Path historyDirectory, int peerCount, long seed, List<String> serverUrls)
      throws IOException, SQLException {
    if (peerCount < 2 || peerCount > MAX_PEER_COUNT) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          "--peers is " + peerCount + "; it must lie between 2 and " + MAX_PEER_COUNT);
    }
    if (Files.exists(root)) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION, root + " exists; pass a new directory");
    }
    Random random = new Random(seed);
    Path mappings = Files.createDirectories(root.resolve("mappings"));
    try (History history = new History(historyDirectory)) {
      for (int index = 0; index < peerCount; index++) {
        String peer = formatPeer(index);
        int engineIndex = index % (2 + serverUrls.size());
        Files.writeString(
            Files.createDirectories(root.resolve("peers").resolve(peer)).resolve("peer.yaml"),
            "tables: [letter, bundle]\n"
                + (engineIndex < 2
                    ? ""
                    : "database: "
                        + Json.MAPPER.writeValueAsString(
                            createDatabase(serverUrls.get(engineIndex - 2), history))
                        + "\n"));
        new LetterDatabase(root, peer).createTables(engineIndex == 0);
        List<Link> links = new ArrayList<>();
        if (index > 0) {
          String parent = formatPeer(random.nextInt(index));
          links.add(new Link(peer, parent));
          links.add(new Link(parent, peer));
        }
        if (index % 4 == 3) {
          links.add(new Link(peer, formatPeer(random.nextInt(index))));
        }
        for (Link link : links) {
          Files.writeString(
              mappings.resolve(link.formatName() + ".sql"),
              writeMapping(link, history.createUniqueText(), random));
        }
      }
      for (int index = 0; index < 2 * SENDER_COUNT; index++) {
        int senderIndex = index % SENDER_COUNT;
        String peer =
            formatPeer(
                (index < SENDER_COUNT ? senderIndex : random.nextInt(peerCount)) % peerCount);
        Letter letter = createLetter(peer, Integer.toString(index), senderIndex, peerCount, random);
        history.recordOperation(
            new Request.Insert(letter),
            () -> new LetterDatabase(root, peer).insertLetters(List.of(letter)));
      }
    }
    return NetworkDirectory.scanDirectory(root);
  }

  /**
   * Gives each of the least queried senders many rows at one peer, and records them in {@code
   * historyDirectory}.
   */
  public static void addLargeResults(Path root, Path historyDirectory, int peerCount, long seed)
      throws IOException, SQLException {
    Random random = new Random(seed);
    try (History history = new History(historyDirectory)) {
      int senderIndex = SENDER_COUNT;
      for (int rowCount : LARGE_ROW_COUNTS) {
        senderIndex--;
        String peer = formatPeer(random.nextInt(peerCount));
        List<Letter> letters = new ArrayList<>();
        for (int index = 0; index < rowCount; index++) {
          letters.add(
              createLetter(peer, senderIndex + "." + index, senderIndex, peerCount, random));
        }
        new LetterDatabase(root, peer).insertLetters(letters);
        for (Letter letter : letters) {
          history.recordOperation(new Request.Insert(letter), () -> Response.SUCCESS);
        }
      }
    }
  }

  /** Makes four of every five peers snapshot members, and lets all peers mirror. */
  public static void addSnapshots(Path root, Path historyDirectory, int peerCount)
      throws IOException {
    try (History history = new History(historyDirectory)) {
      for (int index = 0; index < peerCount; index++) {
        String peer = formatPeer(index);
        String settings =
            switch (index % 5) {
              case 0 -> "refresh: manual\nmirrors: 2\n";
              case 1 -> "";
              case 2 -> "refresh: manual\nmirrors: [" + formatPeer(index - 1) + "]\n";
              case 3 -> "refresh: 3s\nmirrors: 1\n";
              default -> "refresh: manual\n";
            };
        Files.writeString(
            root.resolve("peers").resolve(peer).resolve("peer.yaml"),
            "mirror_capacity: 1GB\n" + (settings.isEmpty() ? "" : "publish: snapshot\n" + settings),
            StandardOpenOption.APPEND);
        if (!settings.isEmpty()) {
          history.recordOperation(
              new Request.Configure(peer, !settings.contains("manual")), () -> Response.SUCCESS);
        }
      }
    }
  }

  /** Returns the URL of a new database with a unique name. */
  private static String createDatabase(String serverUrl, History history) {
    Matcher parts = SERVER_URL.matcher(serverUrl);
    if (!parts.matches()) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          "--server must have the form jdbc:postgresql://HOST/DATABASE?user=NAME, or jdbc:mariadb:");
    }
    String name = "history_" + history.createUniqueText();
    try (Connection connection = DriverManager.getConnection(serverUrl);
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE DATABASE " + name);
    } catch (SQLException exception) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          "cannot create a database on a --server: " + exception.getMessage(),
          exception);
    }
    return parts.group(1) + name + parts.group(2);
  }

  /** Returns a sender of whom {@code peer} keeps a letter, if it is among the first peers. */
  static String getStoredSender(String peer) {
    return formatSender(parsePeerIndex(peer) % SENDER_COUNT);
  }

  /** Most letters reply to their sender's first one, which is usually at another peer. */
  static Letter createLetter(
      String peer, String serial, int senderIndex, int peerCount, Random random) {
    String replyTo =
        random.nextInt(4) == 0 ? "lost" : formatPeer(senderIndex % peerCount) + "-" + senderIndex;
    return new Letter(
        peer,
        peer + "-" + serial,
        formatSender(senderIndex),
        getYearOffset(peer) + 1700 + random.nextInt(100),
        replyTo);
  }

  static String formatSender(int index) {
    return "sender " + index;
  }

  /**
   * A revision that a cycle returns would contradict the stored stamp, so its rule has ONLY. The
   * column {@code revision} is NULL in stored rows, so any rule may fill it, and any may drop
   * {@code no_revision}.
   */
  static String writeMapping(Link link, String revision, Random random) {
    boolean writesRevision = random.nextBoolean();
    String condition =
        random.nextInt(5) == 0
            ? " WHERE l.year >= " + (getYearOffset(link.source()) + 1710 + 10L * random.nextInt(3))
            : "";
    return "-- revision "
        + revision
        + "\n"
        + writeLetterRule(
            link, "l.stamp", random.nextInt(4) == 0 ? revision : null, "FROM", condition)
        + (writesRevision
            ? writeLetterRule(link, "'" + revision + "'", null, "FROM ONLY", condition)
            : "")
        + "INSERT INTO "
        + link.target()
        + ".bundle (code, label) SELECT b.code, b.label FROM "
        + link.source()
        + ".bundle b;\n";
  }

  /** A null {@code revision} copies the source's. */
  private static String writeLetterRule(
      Link link,
      String stampSql,
      @Nullable String revision,
      String fromKeywords,
      String condition) {
    long shift = getYearOffset(link.target()) - getYearOffset(link.source());
    return "INSERT INTO "
        + link.target()
        + ".letter ("
        + String.join(
            ", ", revision == null ? COLUMNS : COLUMNS.subList(0, COLUMNS.indexOf("no_revision")))
        + ")\nSELECT l.shelfmark, l.sender, l.year "
        + (shift < 0 ? "- " : "+ ")
        + Math.abs(shift)
        + ", l.reply_to, "
        + stampSql
        + ", l.note, l.bundle_code, "
        + (revision == null ? "l.revision, l.no_revision" : "'" + revision + "'")
        + " "
        + fromKeywords
        + " "
        + link.source()
        + ".letter l"
        + condition
        + ";\n";
  }

  private static String formatPeer(int index) {
    return String.format(Locale.ROOT, "p%02d", index);
  }

  static long getYearOffset(String peer) {
    return 1000L * parsePeerIndex(peer);
  }

  static int parsePeerIndex(String peer) {
    return Integer.parseInt(peer.substring(1));
  }
}
