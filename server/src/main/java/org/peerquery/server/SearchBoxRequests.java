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

/** Reads the parameters of the search box's endpoints. Thread-safe. */
final class SearchBoxRequests {
  private record CachedBox(Layout layout, SearchBox box) {}

  private final Supplier<Layout> layoutSupplier;
  private final SearchBoxSettings settings;
  private volatile @Nullable CachedBox cached;

  SearchBoxRequests(Supplier<Layout> layoutSupplier, SearchBoxSettings settings) {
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
    if (current == null || !current.layout.equals(layout)) {
      current = new CachedBox(layout, new SearchBox(layout, settings));
      cached = current;
    }
    return current.box;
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
