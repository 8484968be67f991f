package org.peerquery.dryrun;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.reach.TableReach;

/**
 * The result of a dry run against graph {@code version}.
 *
 * @param warnings those that saving the mapping would give
 * @param tables the reach of the target's tables, as if the mapping were saved
 */
public record MappingReport(
    long version,
    String source,
    String target,
    List<String> warnings,
    List<RuleReport> rules,
    List<TableReach> tables) {
  /**
   * What the rule on {@code line} writes to {@code table}, from a sample of the source's stored
   * rows.
   *
   * @param truncated whether the source has more rows than the {@code rowCount} that were read
   * @param unreached why the source gave no sample, if it did not
   * @param rows the first few rows, with a cell for each of {@code columns}; a key reads "key N"
   */
  public record RuleReport(
      int line,
      String table,
      int rowCount,
      boolean truncated,
      @Nullable String unreached,
      List<ColumnReport> columns,
      List<List<@Nullable Object>> rows) {}

  /**
   * The counts of one target column.
   *
   * @param nullCount the sampled rows in which it is NULL, for any reason
   * @param invalidCount the stored values that are invalid for the type of a source column that it
   *     reads, in a sample of each table; null if the source did not count them
   * @param lostCount the sampled rows in which it is NULL although all its inputs are known
   * @param lostExample the inputs of the first such row
   */
  public record ColumnReport(
      String name,
      int nullCount,
      @Nullable Long invalidCount,
      int lostCount,
      @Nullable String lostExample) {}
}
