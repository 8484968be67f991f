package org.peerquery.importer.metadata;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.connector.Jdbc;

/**
 * Decides the stored ids of the entries that have one <em>source id</em> in the files: an outdated
 * version is omitted, and each other record keeps the id that it had in the last catalog.
 *
 * <p>Records are streamed, so that is known only once all have been read. A pass therefore follows
 * the plan of the previous one, and is repeated if its own plan differs.
 */
final class RecordIdPlan {
  /** The id of an entry that is not stored. */
  static final String OMITTED = "";

  private static final Pattern NUMBERED_ID = Pattern.compile("(.*)~\\d+", Pattern.DOTALL);
  private static final long SUFFIX_RANGE = 1_000_000_000;

  /** One entry of the files, in the current pass. */
  private static final class Entry {
    final String storedId;
    final RecordVersion version;
    @Nullable String plannedId;

    Entry(String storedId, RecordVersion version) {
      this.storedId = storedId;
      this.version = version;
    }
  }

  private final RecordTable table;

  /** By source id, in the order of the entries. */
  private Map<String, List<String>> plannedIds = new HashMap<>();

  private final Map<String, Integer> entryCounts = new HashMap<>();

  /** The source ids of which an entry is not stored under that id. */
  private final Set<String> contestedIds = new HashSet<>();

  RecordIdPlan(RecordTable table) {
    this.table = table;
  }

  /** Starts a pass, and returns the statement for {@link #logEntry}. */
  PreparedStatement createLog(Connection connection) throws SQLException {
    entryCounts.clear();
    contestedIds.clear();
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE TEMP TABLE entry_%s (source_id, stored_id, origin, timestamp, status, title)"
              .formatted(table.getName()));
    }
    return connection.prepareStatement(
        "INSERT INTO entry_%s VALUES (?, ?, ?, ?, ?, ?)".formatted(table.getName()));
  }

  /** Returns the id for the next entry with {@code sourceId}, or {@link #OMITTED}. */
  String takeId(String sourceId) {
    return plannedIds.containsKey(sourceId)
        ? getPlannedId(sourceId, entryCounts.merge(sourceId, 1, Integer::sum) - 1)
        : sourceId;
  }

  private String getPlannedId(String sourceId, int entryIndex) {
    List<String> ids = plannedIds.getOrDefault(sourceId, List.of());
    return entryIndex < ids.size() ? ids.get(entryIndex) : sourceId;
  }

  void logEntry(PreparedStatement log, String sourceId, String storedId, RecordVersion version)
      throws SQLException {
    if (!storedId.equals(sourceId)) {
      contestedIds.add(sourceId);
    }
    log.setString(1, sourceId);
    log.setString(2, storedId);
    log.setString(3, version.origin());
    log.setString(4, version.timestamp());
    log.setString(5, version.status().name());
    log.setString(6, version.title());
    log.executeUpdate();
  }

  /**
   * Plans the next pass, and returns whether it would store anything else than this one. {@code
   * previous} is null unless the last catalog has this table.
   */
  boolean updatePlan(Connection current, @Nullable Connection previous) throws SQLException {
    Set<String> numberedIds = new HashSet<>();
    if (previous != null) {
      for (String id :
          Jdbc.queryColumn(
              previous, "SELECT id FROM " + table.getName() + " WHERE id GLOB '*~[0-9]*'")) {
        Matcher numbered = NUMBERED_ID.matcher(id);
        if (numbered.matches()) {
          numberedIds.add(id);
          contestedIds.add(numbered.group(1));
        }
      }
    }
    if (contestedIds.isEmpty()) {
      return false;
    }
    Map<String, List<Entry>> groups = readGroups(current, numberedIds);
    if (previous != null) {
      matchGroups(groups, numberedIds, current, previous);
    }
    boolean hasChanged = false;
    Map<String, List<String>> nextIds = new HashMap<>();
    for (Map.Entry<String, List<Entry>> group : groups.entrySet()) {
      List<String> ids = new ArrayList<>();
      for (Entry entry : group.getValue()) {
        String id = Objects.requireNonNullElse(entry.plannedId, group.getKey());
        hasChanged |=
            !id.equals(entry.storedId) && !id.equals(getPlannedId(group.getKey(), ids.size()));
        ids.add(id);
      }
      nextIds.put(group.getKey(), ids);
    }
    plannedIds = nextIds;
    return hasChanged;
  }

  /**
   * Returns the entries by contested id, with the outdated ones omitted. Removes from {@code
   * numberedIds} those that a file spells with their suffix.
   */
  private Map<String, List<Entry>> readGroups(Connection current, Set<String> numberedIds)
      throws SQLException {
    Map<String, List<Entry>> groups = new HashMap<>();
    try (Statement statement = current.createStatement();
        ResultSet row =
            statement.executeQuery("SELECT * FROM entry_" + table.getName() + " ORDER BY rowid")) {
      while (row.next()) {
        String sourceId = row.getString(1);
        numberedIds.remove(sourceId);
        if (contestedIds.contains(sourceId)) {
          RecordVersion version =
              new RecordVersion(
                  row.getString(3),
                  row.getString(4),
                  RecordVersion.Status.valueOf(row.getString(5)),
                  row.getString(6));
          groups
              .computeIfAbsent(sourceId, _ -> new ArrayList<>(2))
              .add(new Entry(row.getString(2), version));
        }
      }
    }
    for (List<Entry> entries : groups.values()) {
      Predicate<RecordVersion> isCurrent =
          RecordVersion.createCurrentFilter(entries.stream().map(entry -> entry.version).toList());
      entries.stream()
          .filter(entry -> !isCurrent.test(entry.version))
          .forEach(entry -> entry.plannedId = OMITTED);
    }
    return groups;
  }

  private void matchGroups(
      Map<String, List<Entry>> groups,
      Set<String> numberedIds,
      Connection current,
      Connection previous)
      throws SQLException {
    Map<String, List<String>> previousIdsBySourceId = new HashMap<>();
    Set<String> previousIds = new HashSet<>();
    try (Statement statement = previous.createStatement();
        ResultSet row =
            statement.executeQuery("SELECT id FROM " + table.getName() + " ORDER BY rowid")) {
      while (row.next()) {
        String id = row.getString(1);
        String sourceId = numberedIds.contains(id) ? id.substring(0, id.lastIndexOf('~')) : id;
        if (groups.containsKey(sourceId)) {
          previousIdsBySourceId.computeIfAbsent(sourceId, _ -> new ArrayList<>(2)).add(id);
          previousIds.add(id);
        }
      }
    }
    Set<String> storedIds = new HashSet<>();
    groups.values().forEach(entries -> entries.forEach(entry -> storedIds.add(entry.storedId)));
    Map<String, RecordSignature> signatures =
        RecordSignature.readSignatures(current, table, storedIds);
    Map<String, RecordSignature> previousSignatures =
        RecordSignature.readSignatures(previous, table, previousIds);
    groups.forEach(
        (sourceId, entries) -> {
          List<String> ids = previousIdsBySourceId.getOrDefault(sourceId, List.of());
          boolean isUnique = ids.equals(List.of(sourceId)) && listUnplanned(entries).size() == 1;
          if (!ids.isEmpty() && !isUnique) {
            matchEntries(entries, signatures, ids, previousSignatures);
            numberEntries(sourceId, entries, signatures, ids);
          }
        });
  }

  private static void matchEntries(
      List<Entry> entries,
      Map<String, RecordSignature> signatures,
      List<String> previousIds,
      Map<String, RecordSignature> previousSignatures) {
    Set<String> claimedIds = new HashSet<>();
    for (RecordSignature.Criterion criterion : RecordSignature.CRITERIA) {
      Map<Long, Deque<String>> idsByKey = new HashMap<>();
      for (String id : previousIds) {
        if (!claimedIds.contains(id)) {
          long key =
              criterion.key().applyAsLong(Objects.requireNonNull(previousSignatures.get(id)));
          idsByKey.computeIfAbsent(key, _ -> new ArrayDeque<>(1)).add(id);
        }
      }
      Map<Long, List<Entry>> entriesByKey = new HashMap<>();
      for (Entry entry : listUnplanned(entries)) {
        long key =
            criterion.key().applyAsLong(Objects.requireNonNull(signatures.get(entry.storedId)));
        entriesByKey.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(entry);
      }
      entriesByKey.remove(0L);
      entriesByKey.forEach(
          (key, matches) -> {
            Deque<String> ids = idsByKey.get(key);
            if (ids == null
                || (criterion.requiresUniqueKey() && (ids.size() > 1 || matches.size() > 1))) {
              return;
            }
            for (int index = 0; index < matches.size() && !ids.isEmpty(); index++) {
              claimedIds.add(ids.getFirst());
              matches.get(index).plannedId = ids.removeFirst();
            }
          });
    }
  }

  /** A new record's suffix comes from its content, so that it is not that of a removed record. */
  private static void numberEntries(
      String sourceId,
      List<Entry> entries,
      Map<String, RecordSignature> signatures,
      List<String> previousIds) {
    Set<String> usedIds = new HashSet<>(previousIds);
    Map<Long, Long> nextSuffixes = new HashMap<>();
    for (Entry entry : listUnplanned(entries)) {
      long hash = Objects.requireNonNull(signatures.get(entry.storedId)).hashContent();
      long suffix = nextSuffixes.getOrDefault(hash, Math.floorMod(hash, SUFFIX_RANGE));
      while (!usedIds.add(sourceId + "~" + suffix)) {
        suffix++;
      }
      nextSuffixes.put(hash, suffix + 1);
      entry.plannedId = sourceId + "~" + suffix;
    }
  }

  private static List<Entry> listUnplanned(List<Entry> entries) {
    return entries.stream().filter(entry -> entry.plannedId == null).toList();
  }
}
