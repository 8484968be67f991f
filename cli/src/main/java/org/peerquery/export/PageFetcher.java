package org.peerquery.export;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Collection;
import org.peerquery.client.PeerClient;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/** Requests one page until it fits the coordinator's limits and is not refused. Thread-safe. */
record PageFetcher(PeerClient client, ObjectNode query) {
  private static final int MAX_REFUSAL_COUNT = 8;
  private static final long RETRY_STEP_MILLIS = 500;
  private static final int SHRINK_FACTOR = 4;

  /** {@code position} has the fields of {@code export} other than {@code row_count}. */
  Page fetchPage(ObjectNode position, int initialRowCount)
      throws IOException, InterruptedException {
    int rowCount = initialRowCount;
    boolean hasTimedOut = false;
    for (int refusalCount = 0; ; ) {
      ObjectNode request = query.deepCopy().put("coverage", "compact");
      request.set("export", position.deepCopy().put("row_count", rowCount));
      try {
        Page page = Page.parsePage(client.postForText("/v1/query", request), rowCount);
        Collection<String> reasons = page.getFailures().values();
        // Among the first rows of all members, a slow one is read again by itself.
        boolean isSlow = position.has("cursor") && reasons.contains("timeout") && !hasTimedOut;
        if (page.getExport().isMissingNode()
            || rowCount == 1
            || !(isSlow || reasons.contains("row_limit"))) {
          return page;
        }
        hasTimedOut |= isSlow;
      } catch (PeerQueryException exception) {
        ErrorCode code = exception.getCode();
        boolean isRefusal = code.getHttpStatus() == 429 || code.getHttpStatus() == 503;
        if (isRefusal
            ? ++refusalCount > MAX_REFUSAL_COUNT || isFinal(exception)
            : code != ErrorCode.TOO_LARGE || rowCount == 1) {
          throw exception;
        }
        if (isRefusal) {
          Thread.sleep(refusalCount * RETRY_STEP_MILLIS);
          if (code != ErrorCode.DEADLINE_EXCEEDED) {
            continue;
          }
        }
      }
      rowCount = Math.max(1, rowCount / SHRINK_FACTOR);
    }
  }

  /** Before the first answer, a connection failure probably means a wrong URL. */
  private boolean isFinal(PeerQueryException exception) {
    return exception.getCause() instanceof IOException && !query.has("version");
  }
}
