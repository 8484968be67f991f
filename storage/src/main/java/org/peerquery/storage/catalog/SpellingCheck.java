package org.peerquery.storage.catalog;

import java.sql.SQLException;
import java.util.List;
import org.peerquery.model.ColumnId;
import org.peerquery.storage.connector.Session;

/**
 * The spellings with which a schema was built. Any commit can change them, so a reader of a mapped
 * column first compares them with those of its own snapshot.
 */
public record SpellingCheck(SpellingResolver resolver, SpellingResolver.Resolution resolution) {
  List<ColumnId> listMappedColumns() {
    return resolver.members().stream()
        .filter(SpellingResolver.Member::isMapped)
        .map(SpellingResolver.Member::id)
        .toList();
  }

  /** Replaces each of the schema's {@code tables} that has a mapped column. */
  void applyToTables(List<PublishedTable> tables) {
    List<PublishedTable> sourceTables =
        resolver.members().stream().map(member -> tables.get(member.id().tableIndex())).toList();
    for (int index :
        listMappedColumns().stream().mapToInt(ColumnId::tableIndex).distinct().toArray()) {
      tables.set(index, tables.get(index).withSpellingCheck(this, sourceTables));
    }
  }

  boolean matchesSnapshot(Session session) throws SQLException {
    return resolver.resolveSpellings(session).equals(resolution);
  }
}
