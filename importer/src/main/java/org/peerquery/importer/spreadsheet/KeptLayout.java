package org.peerquery.importer.spreadsheet;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/** The tables that spreadsheets gave at the last import, whose names and types a refresh keeps. */
public final class KeptLayout {
  static final String REMEDY =
      "To change the layout instead, delete the catalog and import again; mappings that use it can break.";

  private final List<KeptTable> unclaimedTables;
  private final Predicate<String> isUsed;

  /**
   * {@code tables} is empty for a first import. A table whose name fails {@code isUsed} may lose
   * its rows or its input, so that an unpublished sheet blocks no withdrawal.
   */
  public KeptLayout(Collection<KeptTable> tables, Predicate<String> isUsed) {
    unclaimedTables = new ArrayList<>(tables);
    this.isUsed = isUsed;
  }

  boolean requiresRows(KeptTable table) {
    return table.rowCount() > 0 && isUsed.test(table.name());
  }

  /**
   * Returns the table of each input that has one, and throws if a used one is left. The order of
   * {@code inputs} has no effect.
   */
  Map<TableInput, KeptTable> claimTables(List<TableInput> inputs) {
    Set<String> fileNames =
        inputs.stream().map(input -> input.origin().fileName()).collect(Collectors.toSet());
    Map<TableInput, KeptTable> tablesByInput = new HashMap<>();
    claimUniqueMatches(
        inputs,
        tablesByInput,
        (table, input) ->
            table.origin() == null
                ? table.name().equals(input.defaultName())
                : table.origin().equals(input.origin()));
    claimUniqueMatches(
        inputs,
        tablesByInput,
        (table, input) -> mayBeRenamed(table, input, fileNames) && input.hasColumns(table));
    checkAllClaimed();
    return tablesByInput;
  }

  /** A file or sheet was not renamed, as to {@code letters (2).csv}, while its old name exists. */
  private static boolean mayBeRenamed(KeptTable table, TableInput input, Set<String> fileNames) {
    KeptTable.Origin origin = table.origin();
    return origin == null
        || ((origin.fileName().equals(input.origin().fileName())
                || !fileNames.contains(origin.fileName()))
            && (origin.sheet().equals(input.origin().sheet())
                || !input.sheetNames().contains(origin.sheet())));
  }

  /** Pairs each table and input that {@code isMatch} pairs with nothing else. */
  private void claimUniqueMatches(
      List<TableInput> inputs,
      Map<TableInput, KeptTable> tablesByInput,
      BiPredicate<KeptTable, TableInput> isMatch) {
    List<TableInput> freeInputs =
        inputs.stream().filter(input -> !tablesByInput.containsKey(input)).toList();
    List<KeptTable> freeTables = List.copyOf(unclaimedTables);
    for (KeptTable table : freeTables) {
      List<TableInput> matches =
          freeInputs.stream().filter(input -> isMatch.test(table, input)).toList();
      if (matches.size() > 1 && isUsed.test(table.name())) {
        throw new PeerQueryException(
            ErrorCode.INVALID_REQUEST,
            "The rows of the table %s could be those of %s. Restore the name of its file and sheet, or remove the others. %s"
                .formatted(
                    describeTable(table),
                    matches.stream()
                        .map(input -> input.file().getParser().getOrigin())
                        .collect(Collectors.joining(" or ")),
                    REMEDY));
      }
      if (matches.size() == 1
          && freeTables.stream().filter(other -> isMatch.test(other, matches.getFirst())).count()
              == 1) {
        tablesByInput.put(matches.getFirst(), table);
        unclaimedTables.remove(table);
      }
    }
  }

  public void checkAllClaimed() {
    unclaimedTables.removeIf(table -> !isUsed.test(table.name()));
    if (!unclaimedTables.isEmpty()) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          "No file or sheet has the rows of the table %s. Restore it. %s"
              .formatted(
                  unclaimedTables.stream()
                      .map(KeptLayout::describeTable)
                      .collect(Collectors.joining(", ")),
                  REMEDY));
    }
  }

  private static String describeTable(KeptTable table) {
    KeptTable.Origin origin = table.origin();
    return origin == null
        ? table.name()
        : "%s (from %s%s)"
            .formatted(
                table.name(),
                origin.fileName(),
                origin.sheet().isEmpty() ? "" : ", sheet " + origin.sheet());
  }
}
