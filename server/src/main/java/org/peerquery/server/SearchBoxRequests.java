package org.peerquery.server;

import static org.peerquery.server.JsonArrays.writeStrings;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Layout;
import org.peerquery.searchbox.SearchBox;
import org.peerquery.server.http.ApiCall;
import org.peerquery.server.http.ApiResponse;
import org.peerquery.storage.config.SearchBoxSettings;
import org.peerquery.transport.Member;
import org.peerquery.transport.Releases;
import org.peerquery.transport.Role;

/** Reads the parameters of the search box's endpoints. Thread-safe. */
final class SearchBoxRequests {
  /** The first release whose coordinators accept the third argument of {@code SEARCH}. */
  private static final int RECORD_SEARCH_RELEASE = 2;

  private record CachedBox(Layout layout, boolean allowsRecordSearch, SearchBox box) {}

  private final Supplier<Layout> layoutSupplier;
  private final Supplier<List<Member>> memberSupplier;
  private final SearchBoxSettings settings;
  private volatile @Nullable CachedBox cached;

  SearchBoxRequests(
      Supplier<Layout> layoutSupplier,
      Supplier<List<Member>> memberSupplier,
      SearchBoxSettings settings) {
    this.memberSupplier = memberSupplier;
    this.layoutSupplier = layoutSupplier;
    this.settings = settings;
  }

  boolean isPublic() {
    return settings.isPublic();
  }

  /** The first call for a layout examines all its tables, so call this on a worker. */
  SearchBox getBox() {
    Layout layout = layoutSupplier.get();
    CachedBox current = cached;
    boolean allowsRecordSearch = allowsRecordSearch(memberSupplier.get());
    if (current == null
        || !current.layout.equals(layout)
        || current.allowsRecordSearch != allowsRecordSearch) {
      current =
          new CachedBox(
              layout, allowsRecordSearch, new SearchBox(layout, settings, allowsRecordSearch));
      cached = current;
    }
    return current.box;
  }

  private static boolean allowsRecordSearch(List<Member> members) {
    List<String> coordinators = Releases.listActiveHolders(members, Role.COORDINATOR);
    return members.stream()
        .filter(member -> member.releaseNumber() < RECORD_SEARCH_RELEASE)
        .noneMatch(member -> coordinators.contains(member.name()));
  }

  Map<String, SearchBox.Statement> createQueries(ApiCall call) {
    Map<String, String> filters = new HashMap<>();
    for (String name : SearchBox.Request.FILTER_NAMES) {
      filters.computeIfAbsent(name, call::getQueryParameter);
    }
    Map<String, List<String>> parameters = call.uri().parameters();
    return getBox()
        .createQueries(
            new SearchBox.Request(
                Objects.requireNonNullElse(call.getQueryParameter("text"), ""),
                filters,
                parameters.getOrDefault("name", List.of()),
                parameters.getOrDefault("id", List.of())));
  }

  ApiResponse encodeQueries(ApiCall call) {
    Map<String, SearchBox.Statement> queries = createQueries(call);
    return ApiResponse.ofFields(
        200,
        json -> {
          writeStrings(json, "columns", getBox().listSearchedColumns());
          json.writeObjectFieldStart("queries");
          for (Map.Entry<String, SearchBox.Statement> query : queries.entrySet()) {
            json.writeObjectFieldStart(query.getKey());
            json.writeStringField("sql", query.getValue().sql());
            writeStrings(json, "params", query.getValue().params());
            json.writeEndObject();
          }
          json.writeEndObject();
        });
  }
}
