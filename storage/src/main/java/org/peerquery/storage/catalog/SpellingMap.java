package org.peerquery.storage.catalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;

/** The texts of a column that are published in another spelling. Immutable. */
public final class SpellingMap {
  public static final SpellingMap EMPTY = new SpellingMap(Map.of());

  private final Map<String, String> publishedByStored;
  private final Map<String, List<String>> storedByPublished = new HashMap<>();

  /** Columns are keys of caches, and a map can be large. */
  private final int hash;

  SpellingMap(Map<String, String> publishedByStored) {
    this.publishedByStored = Map.copyOf(publishedByStored);
    this.hash = publishedByStored.hashCode();
    publishedByStored.forEach(
        (stored, published) ->
            storedByPublished.computeIfAbsent(published, _ -> new ArrayList<>(1)).add(stored));
  }

  public boolean isEmpty() {
    return publishedByStored.isEmpty();
  }

  String getPublishedSpelling(String stored) {
    return publishedByStored.getOrDefault(stored, stored);
  }

  /** Returns the texts outside {@code domain} whose published spelling is in it. */
  public List<String> listStoredSpellings(Domain domain) {
    List<Object> points = domain.getPoints();
    List<String> spellings = new ArrayList<>();
    for (Object published : points != null ? points : storedByPublished.keySet()) {
      if (domain.contains(published)) {
        spellings.addAll(storedByPublished.getOrDefault(published, List.of()));
      }
    }
    spellings.removeIf(domain::contains);
    return spellings;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SpellingMap map
        && hash == map.hash
        && publishedByStored.equals(map.publishedByStored);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
