package org.peerquery.storage.catalog;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ColumnId;
import org.peerquery.model.MemoryBudget;
import org.peerquery.storage.connector.SqlReader;
import org.peerquery.storage.connector.ValueLimit;

/**
 * Finds one spelling for the texts that foreign keys link, where no lookup by index gives it
 * (journal/foreign-key-spellings.md).
 *
 * <p>The engine lists the linked texts that differ. Each connected set of them is a <em>class</em>,
 * and all mapped columns read a class in one spelling. Equal texts stay equal under that map, so no
 * link is lost. It is a {@link Conflict} if the map would also join rows that are not linked.
 *
 * @param members in the order in which they give a class its spelling
 */
public record SpellingResolver(List<Member> members, List<Link> links) {
  /** A text takes about 400 bytes while it is resolved. */
  private static final long MAX_TEXT_COUNT = MemoryBudget.SPELLINGS.getBytes() / 400;

  /**
   * A column that a {@link Link} connects.
   *
   * @param isMapped false for a parent that keeps its spellings
   * @param countSql selects each of its texts with its row count
   */
  public record Member(
      ColumnId id, String name, PublishedColumn column, boolean isMapped, String countSql) {}

  /**
   * The queries for the key values that have a parent, a child and several spellings. Each row has
   * the least and the greatest spelling of the parent, and then spellings of either table.
   *
   * @param extremesSql selects the least and the greatest spelling of each such value
   * @param remainderSql selects each spelling of the values that have more than two
   */
  record Search(String extremesSql, String remainderSql) {
    /** Passes on both spellings of the parent and one further spelling at a time. */
    void visitSpellings(SqlReader reader, SqlReader.RowVisitor visitor) throws SQLException {
      boolean[] hasRows = {false};
      reader.visitRows(
          extremesSql,
          row -> {
            hasRows[0] = true;
            visitor.visitRow(new @Nullable String[] {row[0], row[1], row[2]});
            visitor.visitRow(new @Nullable String[] {row[0], row[1], row[3]});
          });
      if (hasRows[0]) {
        reader.visitRows(remainderSql, visitor);
      }
    }
  }

  /**
   * One text column of a foreign key.
   *
   * @param keySearch compares the whole key; null if a lookup or an exact comparison settles it
   * @param columnSearch compares only this column
   * @param unlinkedSql selects a text in which a child and a parent read alike although the key
   *     does not link them; null if the parent's lookup cannot cause that
   */
  record Link(
      Member child,
      Member parent,
      boolean isComposite,
      @Nullable Search keySearch,
      Search columnSearch,
      @Nullable String unlinkedSql) {}

  /** No spelling serves the rows of {@code child}, for the {@code reason} given with its remedy. */
  record Conflict(Member child, String reason) {}

  /**
   * The result for one state of the database.
   *
   * @param mergingColumns those that store several spellings of one class
   */
  public record Resolution(
      SpellingMap spellings, Set<ColumnId> mergingColumns, @Nullable Conflict conflict) {
    static Resolution ofConflict(Link link, String reason) {
      return new Resolution(SpellingMap.EMPTY, Set.of(), new Conflict(link.child(), reason));
    }
  }

  /** Reads only the queries of unsettled keys, unless they find two spellings. */
  Resolution resolveSpellings(SqlReader reader) throws SQLException {
    Map<String, Set<String>> classesByText = new HashMap<>();
    Set<String> childSpellings = new HashSet<>();
    for (Link link : links) {
      Resolution conflict = findUnlinkedJoin(reader, link);
      if (conflict != null) {
        return conflict;
      }
      Search search = link.keySearch();
      if (search == null) {
        continue;
      }
      TreeMap<String, String> lastSpellingsByFirst = new TreeMap<>();
      search.visitSpellings(
          reader,
          row -> {
            String first = convertText(link.parent(), row[0]);
            String last = convertText(link.parent(), row[1]);
            String text = convertText(link.child(), row[2]);
            if (first != null && last != null && !first.equals(last)) {
              lastSpellingsByFirst.merge(first, last, (a, b) -> Collections.min(List.of(a, b)));
              if (lastSpellingsByFirst.size() > 1) {
                lastSpellingsByFirst.pollLastEntry();
              }
            } else if (first != null
                && text != null
                && !text.equals(first)
                && classesByText.size() <= MAX_TEXT_COUNT) {
              childSpellings.add(text);
              uniteClasses(classesByText, text, first);
            }
          });
      if (!lastSpellingsByFirst.isEmpty()) {
        Map.Entry<String, String> example = lastSpellingsByFirst.firstEntry();
        return reportSeveralSpellings(link, example.getKey(), example.getValue());
      }
      if (classesByText.size() > MAX_TEXT_COUNT) {
        return Resolution.ofConflict(
            link,
            "it and `%s` have over %d differing spellings, such as `%s`. Spell them as the referenced rows do, or raise -Xmx."
                .formatted(link.parent().name(), MAX_TEXT_COUNT, Collections.min(childSpellings)));
      }
    }
    return classesByText.isEmpty()
        ? new Resolution(SpellingMap.EMPTY, Set.of(), null)
        : resolveClasses(reader, classesByText, childSpellings);
  }

  private static @Nullable Resolution findUnlinkedJoin(SqlReader reader, Link link)
      throws SQLException {
    List<@Nullable String> texts = new ArrayList<>();
    if (link.unlinkedSql() != null) {
      reader.visitRows(link.unlinkedSql(), row -> texts.add(convertText(link.parent(), row[0])));
    }
    return texts.isEmpty()
        ? null
        : Resolution.ofConflict(
            link,
            "`%s` reads as its own parent spells it, so `%s` would also join rows with another spelling. Use one spelling, or give the columns one collation."
                .formatted(link.parent().name(), texts.getFirst()));
  }

  private static void uniteClasses(
      Map<String, Set<String>> classesByText, String text, String otherText) {
    Set<String> united = classesByText.computeIfAbsent(text, _ -> new TreeSet<>(Set.of(text)));
    for (String added : List.copyOf(classesByText.getOrDefault(otherText, Set.of(otherText)))) {
      united.add(added);
      classesByText.put(added, united);
    }
  }

  private Resolution resolveClasses(
      SqlReader reader, Map<String, Set<String>> classesByText, Set<String> childSpellings)
      throws SQLException {
    // The classes are sorted, so that one state always has the same conflict.
    Map<String, Set<String>> classesByFirstText = new TreeMap<>();
    classesByText.values().forEach(texts -> classesByFirstText.put(texts.iterator().next(), texts));
    Map<Member, Map<String, Long>> countsByMember = new HashMap<>();
    for (Member member : members) {
      countsByMember.put(member, countTexts(reader, member, classesByText.keySet()));
    }
    for (Link link : links) {
      // A sole key has made the classes, and so equates all texts of each.
      Map<String, Set<String>> keysByText =
          links.size() == 1 ? classesByText : readEqualTexts(reader, link, classesByText.keySet());
      Map<String, Long> childCounts = Objects.requireNonNull(countsByMember.get(link.child()));
      Map<String, Long> parentCounts = Objects.requireNonNull(countsByMember.get(link.parent()));
      for (Set<String> texts : classesByFirstText.values()) {
        Resolution conflict =
            findConflict(
                link, listStored(texts, childCounts), listStored(texts, parentCounts), keysByText);
        if (conflict != null) {
          return conflict;
        }
      }
    }
    Map<String, String> publishedByStored = new HashMap<>();
    Set<ColumnId> mergingColumns = new HashSet<>();
    for (Member member : members) {
      Map<String, Long> counts = Objects.requireNonNull(countsByMember.get(member));
      Comparator<String> preference =
          Comparator.comparing((String text) -> !childSpellings.contains(text))
              .thenComparing(text -> counts.getOrDefault(text, 0L))
              .thenComparing(Comparator.naturalOrder());
      for (Set<String> texts : classesByFirstText.values()) {
        List<String> stored = listStored(texts, counts);
        if (stored.size() > 1) {
          mergingColumns.add(member.id());
        }
        if (!stored.isEmpty()) {
          String published = Collections.max(stored, preference);
          texts.forEach(text -> publishedByStored.putIfAbsent(text, published));
        }
      }
    }
    publishedByStored.entrySet().removeIf(entry -> entry.getKey().equals(entry.getValue()));
    return new Resolution(new SpellingMap(publishedByStored), Set.copyOf(mergingColumns), null);
  }

  /** {@code childTexts} and {@code parentTexts} are those of one class, which will all be equal. */
  private static @Nullable Resolution findConflict(
      Link link,
      List<String> childTexts,
      List<String> parentTexts,
      Map<String, Set<String>> keysByText) {
    if (!link.isComposite() && !childTexts.isEmpty() && parentTexts.size() > 1) {
      return reportSeveralSpellings(link, parentTexts.getFirst(), parentTexts.getLast());
    }
    for (String childText : childTexts) {
      for (String parentText : parentTexts) {
        if (!childText.equals(parentText)
            && Collections.disjoint(
                keysByText.getOrDefault(childText, Set.of()),
                keysByText.getOrDefault(parentText, Set.of()))) {
          return Resolution.ofConflict(
              link,
              "its `%s` does not reference `%s` in `%s`, but other foreign keys equate these spellings. Use one of them, or give the columns one collation."
                  .formatted(childText, parentText, link.parent().name()));
        }
      }
    }
    return null;
  }

  private static Resolution reportSeveralSpellings(Link link, String first, String second) {
    return Resolution.ofConflict(
        link,
        "`%s` spells one referenced value as both `%s` and `%s`. Use one spelling there, or publish views of both tables that do."
            .formatted(link.parent().name(), first, second));
  }

  private static List<String> listStored(Set<String> texts, Map<String, Long> counts) {
    List<String> stored = new ArrayList<>(texts);
    stored.removeIf(text -> !counts.containsKey(text));
    return stored;
  }

  /** Returns the row count of each of {@code texts} that {@code member} has. */
  private static Map<String, Long> countTexts(SqlReader reader, Member member, Set<String> texts)
      throws SQLException {
    Map<String, Long> counts = new HashMap<>();
    reader.visitRows(
        member.countSql(),
        row -> {
          String text = convertText(member, row[0]);
          if (text != null && texts.contains(text)) {
            counts.merge(text, Long.parseLong(Objects.requireNonNull(row[1])), Long::sum);
          }
        });
    return counts;
  }

  /**
   * Two of {@code texts} share a value in the result if the column of {@code link} equates them.
   */
  private static Map<String, Set<String>> readEqualTexts(
      SqlReader reader, Link link, Set<String> texts) throws SQLException {
    Map<String, Set<String>> keysByText = new HashMap<>();
    link.columnSearch()
        .visitSpellings(
            reader,
            row -> {
              String text = convertText(link.child(), row[2]);
              if (row[0] != null && text != null && texts.contains(text)) {
                keysByText.computeIfAbsent(text, _ -> new HashSet<>()).add(row[0]);
              }
            });
    return keysByText;
  }

  /** Returns the text that {@code member} publishes for {@code selected}, without a map. */
  private static @Nullable String convertText(Member member, @Nullable String selected)
      throws SQLException {
    StoredColumn stored = member.column().stored();
    Object value =
        selected != null && ValueLimit.isTagged(stored.storage())
            ? ValueLimit.decodeValue(stored, selected)
            : selected;
    return member.column().convertValue(value) instanceof String text ? text : null;
  }
}
