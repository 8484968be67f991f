package org.peerquery.storage.catalog;

import java.sql.SQLException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.peerquery.model.Hierarchies;
import org.peerquery.model.ViewRevision;
import org.peerquery.storage.catalog.AcceptedLayout.Entry;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.connector.SourceChanges;

/**
 * Decides whether a view still means what was accepted. That needs proof: its recorded sources with
 * a harmless change, or else the digest of its sources in the last saved layout.
 *
 * @param viewSql the definition in {@code peer.yaml}, or empty for a stored view
 * @param previous the view's record, which has no columns if the view is new
 */
record ViewAcceptance(
    StoredTable view,
    String viewSql,
    Entry previous,
    InheritedRestrictions inherited,
    AcceptedLayout.SavedViews savedViews,
    StoredTables storedTables,
    SchemaReader reader) {
  /** {@code entry} is the view's next record. */
  record Decision(boolean isWithheld, Entry entry) {}

  /**
   * @param acceptedNames the columns of the next record
   * @param isAcceptedNow whether the administrator's command accepts the current sources
   */
  Decision checkView(List<String> acceptedNames, boolean isAcceptedNow) throws SQLException {
    Map<String, List<String>> sources = reader.readSourceColumns(view);
    if (sources.isEmpty()) {
      return new Decision(false, previous.updateNames(acceptedNames, viewSql));
    }
    long digest = Jdbc.hashText(1, new TreeMap<>(sources).toString()) | 1;
    boolean isNew = previous.columns().isEmpty();
    ViewRevision last = savedViews.findRevision(view.name(), previous);
    // Without its accepted columns, a view that had a revision cannot be published as it was.
    Entry proof =
        !isNew ? previous : last.equals(ViewRevision.NONE) ? inherited.predecessor() : Entry.EMPTY;
    Map<String, List<String>> recordedSources = addRenamedSources(proof.sourceColumns(), sources);

    boolean isWithheld;
    if (isAcceptedNow) {
      isWithheld = false;
    } else if (!recordedSources.isEmpty()) {
      isWithheld = isRebound(proof, sources, recordedSources);
    } else if (!last.equals(ViewRevision.NONE) || !proof.revision().equals(ViewRevision.NONE)) {
      isWithheld = proof.revision().sourceDigest() != digest;
    } else {
      isWithheld = !savedViews.acceptsWithoutRevision(view);
    }

    Map<String, List<String>> nextSources = new HashMap<>();
    if (!isAcceptedNow) {
      nextSources.putAll(recordedSources);
    }
    if (!isWithheld) {
      nextSources.putAll(sources);
    } else if (!recordedSources.isEmpty()) {
      sources.forEach(
          (source, columns) -> {
            if (StoredTables.findName(recordedSources.keySet(), source) == null) {
              nextSources.put(source, columns);
            }
          });
    }
    Map<String, List<String>> sourceColumns = Map.copyOf(nextSources);
    String nextSql = viewSql.isEmpty() ? previous.viewSql() : viewSql;
    long nextDigest = isWithheld ? 0 : digest;
    boolean keepsRevision =
        last.number() > 0
            && last.equals(previous.revision())
            && nextDigest == last.sourceDigest()
            && (nextSql.equals(previous.viewSql()) || isUnrecordedHierarchy())
            && (previous.sourceColumns().isEmpty()
                || sourceColumns.equals(previous.sourceColumns()));
    ViewRevision revision = keepsRevision ? last : new ViewRevision(last.number() + 1, nextDigest);
    return new Decision(isWithheld, new Entry(acceptedNames, nextSql, sourceColumns, revision));
  }

  /**
   * An entry from {@link AcceptedLayout#addLayout} lacks the generated SQL of a hierarchy, which
   * counts as unedited like that of any view in {@code peer.yaml}.
   */
  private boolean isUnrecordedHierarchy() {
    return previous.viewSql().isEmpty()
        && previous.sourceColumns().isEmpty()
        && storedTables.getNames().stream()
            .map(Hierarchies::formatTableName)
            .anyMatch(view.name()::equals);
  }

  /** An edit is bound to the current columns, unless the accepted text was rebound too. */
  private boolean isRebound(
      Entry accepted, Map<String, List<String>> sources, Map<String, List<String>> recordedSources)
      throws SQLException {
    SourceChanges changes = new SourceChanges(sources, recordedSources);
    if (changes.listChangedSources().isEmpty()) {
      return false;
    }
    boolean canReassignName = changes.canReassignName(accepted.columns());
    boolean hasOtherSql = isEdited() && !accepted.viewSql().isEmpty();
    for (String sql :
        hasOtherSql ? List.of(view.fromSql(), accepted.viewSql()) : List.of(view.fromSql())) {
      boolean mayHaveWildcard = viewSql.isEmpty() || SourceChanges.hasWildcard(sql);
      if (!(mayHaveWildcard && canReassignName)
          && !reader.canRebindView(view, sql, recordedSources)) {
        return false;
      }
    }
    return true;
  }

  private boolean isEdited() {
    return !viewSql.isEmpty() && !viewSql.equals(previous.viewSql());
  }

  /**
   * Gives each source without a record that of a former source, over half of whose columns it has.
   */
  private Map<String, List<String>> addRenamedSources(
      Map<String, List<String>> recordedSources, Map<String, List<String>> currentSources) {
    // An edit that leaves a table in the database has not renamed it.
    List<String> unrenamedTables = isEdited() ? storedTables.getNames() : List.of();
    Map<String, List<String>> formerSources = new TreeMap<>(recordedSources);
    formerSources
        .keySet()
        .removeIf(
            source ->
                StoredTables.findName(currentSources.keySet(), source) != null
                    || unrenamedTables.contains(source));
    Map<String, List<String>> sources = new HashMap<>(recordedSources);
    currentSources.forEach(
        (source, columns) -> {
          if (StoredTables.findName(recordedSources.keySet(), source) == null) {
            ToLongFunction<List<String>> commonCount =
                known -> known.stream().filter(columns::contains).count();
            formerSources.values().stream()
                .filter(known -> 2 * commonCount.applyAsLong(known) > known.size())
                .max(Comparator.comparingLong(commonCount))
                .ifPresent(known -> sources.put(source, known));
          }
        });
    return sources;
  }
}
