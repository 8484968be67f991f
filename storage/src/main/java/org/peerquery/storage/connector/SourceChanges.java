package org.peerquery.storage.connector;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.peerquery.storage.catalog.StoredTables;

/** Compares the columns of the tables that a view may read with their earlier columns. */
public record SourceChanges(
    Map<String, List<String>> columnsBySource, Map<String, List<String>> earlierColumnsBySource) {
  /** A column that {@code source} has gained or lost. */
  public record ColumnChange(String source, String column, boolean isAdded) {}

  /** Compiles the view against wider sources. */
  public interface WidthProbe {
    /** Returns whether the view stays valid if each of {@code sources} has more columns. */
    boolean compilesWithExtraColumns(List<String> sources) throws SQLException;
  }

  public List<ColumnChange> listChanges() {
    List<ColumnChange> changes = new ArrayList<>();
    columnsBySource.forEach(
        (source, columns) -> {
          List<String> earlierColumns = getEarlierColumns(source);
          columns.stream()
              .filter(column -> StoredTables.findName(earlierColumns, column) == null)
              .forEach(column -> changes.add(new ColumnChange(source, column, true)));
          earlierColumns.stream()
              .filter(column -> StoredTables.findName(columns, column) == null)
              .forEach(column -> changes.add(new ColumnChange(source, column, false)));
        });
    return changes;
  }

  /**
   * Returns whether a column has moved in a wildcard that is read by position, as by a {@code
   * UNION}, a list of column names or {@code GROUP BY 2}, so that it can replace another column. A
   * table that gains or loses its last column moves those of the next table in a join.
   */
  public boolean hasMisalignedWildcard(WildcardSyntax syntax, WidthProbe probe)
      throws SQLException {
    Map<String, List<Integer>> earlierIndexesBySource = new HashMap<>();
    Set<String> shiftedSources = new HashSet<>();
    Set<String> resizedSources = new HashSet<>();
    columnsBySource.forEach(
        (source, columns) -> {
          List<String> earlierColumns = getEarlierColumns(source);
          List<Integer> indexes =
              columns.stream()
                  .map(column -> StoredTables.findName(earlierColumns, column))
                  .map(name -> name == null ? -1 : earlierColumns.indexOf(name))
                  .toList();
          earlierIndexesBySource.put(source, indexes);
          if (IntStream.range(0, Math.min(earlierColumns.size(), indexes.size()))
              .anyMatch(index -> indexes.get(index) != index)) {
            shiftedSources.add(source);
          }
          if (columns.size() != earlierColumns.size()) {
            resizedSources.add(source);
          }
        });
    if (hasChangedPrefix(earlierIndexesBySource, syntax.getMaxOrdinal())
        || (syntax.hasUnequalBranches() && !resizedSources.isEmpty())) {
      return true;
    }
    if ((shiftedSources.isEmpty() && resizedSources.size() < 2)
        || !probe.compilesWithExtraColumns(List.of())) {
      return false;
    }
    List<String> positionalSources = new ArrayList<>();
    for (String source : earlierIndexesBySource.keySet()) {
      if (!probe.compilesWithExtraColumns(List.of(source))) {
        positionalSources.add(source);
      }
    }
    boolean areAligned =
        !syntax.hasUnequalOffsets()
            && (positionalSources.stream().map(earlierIndexesBySource::get).distinct().count() == 1
                || positionalSources.stream().map(columnsBySource::get).distinct().count() == 1);
    if (Collections.disjoint(positionalSources, shiftedSources)) {
      // After a change in the width of only one source, the view is valid only with edited SQL.
      return !areAligned && positionalSources.stream().filter(resizedSources::contains).count() > 1;
    }
    // If the wildcards give the names themselves and still match, acceptance by name suffices.
    return !areAligned || !probe.compilesWithExtraColumns(positionalSources);
  }

  /** Returns whether the first {@code columnCount} columns of any source have changed. */
  private boolean hasChangedPrefix(
      Map<String, List<Integer>> earlierIndexesBySource, int columnCount) {
    return earlierIndexesBySource.entrySet().stream()
        .anyMatch(
            source ->
                !source.getValue().stream()
                    .limit(columnCount)
                    .toList()
                    .equals(
                        IntStream.range(0, getEarlierColumns(source.getKey()).size())
                            .limit(columnCount)
                            .boxed()
                            .toList()));
  }

  /** A source without a record counts as unchanged. */
  private List<String> getEarlierColumns(String source) {
    String earlierName = StoredTables.findName(earlierColumnsBySource.keySet(), source);
    return Objects.requireNonNull(
        earlierName == null
            ? columnsBySource.get(source)
            : earlierColumnsBySource.get(earlierName));
  }
}
