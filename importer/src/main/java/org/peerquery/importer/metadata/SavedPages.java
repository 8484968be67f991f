package org.peerquery.importer.metadata;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.peerquery.importer.metadata.MetadataImporter.OaiPage;

/** Finds the saved OAI-PMH responses whose resumption token no other file answers. */
final class SavedPages {
  private final Map<String, OaiPage> continuedPagesByFile = new LinkedHashMap<>();
  private final Set<String> requestedTokens = new HashSet<>();
  private long recordCount;
  private boolean hasLastPage;

  void addPage(String file, OaiPage page) {
    recordCount += page.recordCount();
    if (!page.requestedToken().isEmpty()) {
      requestedTokens.add(page.requestedToken());
    }
    if (page.resumptionToken().isEmpty()) {
      hasLastPage = true;
    } else {
      continuedPagesByFile.put(file, page);
    }
  }

  /** Not every endpoint repeats the request's token in its response. */
  List<String> listFilesWithoutNextPage() {
    return continuedPagesByFile.entrySet().stream()
        .filter(
            entry ->
                requestedTokens.isEmpty()
                    ? !hasLastPage || entry.getValue().listSize() > recordCount
                    : !requestedTokens.contains(entry.getValue().resumptionToken()))
        .map(Map.Entry::getKey)
        .toList();
  }
}
