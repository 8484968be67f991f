package org.peerquery.execute;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a root goal that were requested so far, as a union of filters. Not thread-safe. */
final class FilterUnion {
  private final List<Filters> members = new ArrayList<>();

  List<Filters> listMembers() {
    return List.copyOf(members);
  }

  /** Returns the part of {@code filters} that may lie outside this union, or null if none does. */
  @Nullable Filters findMissing(Filters filters) {
    Filters missing = filters.isUnsatisfiable() ? null : filters;
    for (int index = 0; missing != null && index < members.size(); index++) {
      missing = missing.subtractFilters(members.get(index));
    }
    return missing;
  }

  /** Adds {@code filters}, after which {@link #findMissing} returns null for them. */
  void addFilters(Filters filters) {
    members.removeIf(member -> member.subtractFilters(filters) == null);
    for (int index = 0; index < members.size(); index++) {
      Filters union = members.get(index).uniteFilters(filters);
      if (union != null) {
        members.set(index, union);
        return;
      }
    }
    members.add(filters);
  }
}
