package org.peerquery.importer.metadata;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.importer.metadata.MetadataImporter.OaiPage;
import org.peerquery.importer.xml.ImportNotes;
import org.peerquery.importer.xml.XmlReader;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.storage.config.Source;

/** Reads the records of an OAI-PMH 2.0 endpoint, one page at a time. */
public final class OaiHarvester {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(5);
  private static final int MAX_ATTEMPTS = 4;

  /** An endpoint that names a delay with {@code Retry-After} is throttling, and has not failed. */
  private static final int MAX_THROTTLED_ATTEMPTS = 12;

  private static final int MAX_CONSECUTIVE_EMPTY_PAGES = 1000;
  private static final int HTTP_UNPROCESSABLE_CONTENT = 422;
  private static final int HTTP_TOO_MANY_REQUESTS = 429;

  /**
   * What a harvest has read.
   *
   * @param startDay by the endpoint's clock, or null if it gave none
   * @param missingCount by how many records the list was shorter than the endpoint announced
   */
  public record Harvest(@Nullable LocalDate startDay, long missingCount) {}

  private final Source.Endpoint endpoint;
  private final Path pageFile;
  private final ImportNotes notes;

  /** Whether a request has failed that the endpoint may have processed. */
  private boolean hasLostResponse;

  /** Each response is saved as {@code pageFile} first, so that a broken transfer can be retried. */
  public OaiHarvester(Source.Endpoint endpoint, Path pageFile, ImportNotes notes) {
    this.endpoint = endpoint;
    this.pageFile = pageFile;
    this.notes = notes;
  }

  /**
   * Returns whether the endpoint lists each deletion, without which only a full harvest is right.
   */
  public boolean keepsDeletions() throws IOException {
    try (XmlReader reader = requestPage("verb=Identify")) {
      return reader
          .readElement()
          .getChild("Identify")
          .getChild("deletedRecord")
          .getText()
          .equals("persistent");
    }
  }

  /** Applies all records, or those that have changed since the day {@code from}. */
  public Harvest harvestRecords(MetadataImporter importer, @Nullable LocalDate from)
      throws IOException, SQLException {
    importer.createTables(RecordTable.RECORD);
    OaiPage page =
        applyPage(
            importer,
            "metadataPrefix="
                + encodeValue(endpoint.metadataPrefix())
                + (endpoint.set() == null ? "" : "&set=" + encodeValue(endpoint.set()))
                + (from == null ? "" : "&from=" + from));
    LocalDate day = parseDay(page.responseDate());
    hasLostResponse = false;
    Set<Long> seenPages = new HashSet<>();
    Set<String> seenTokens = new HashSet<>();
    boolean repeatsTokens = false;
    long recordCount = page.recordCount();
    long listSize = page.listSize();
    int emptyPageCount = 0;
    while (!page.resumptionToken().isEmpty()) {
      emptyPageCount = page.recordCount() == 0 ? emptyPageCount + 1 : 0;
      boolean isNewToken = seenTokens.add(page.resumptionToken());
      repeatsTokens |= !isNewToken;
      if (page.recordCount() > 0
          ? !seenPages.add(page.identifierHash())
          : emptyPageCount > (isNewToken ? MAX_CONSECUTIVE_EMPTY_PAGES : 1)) {
        throw createError("repeats the page with the resumption token " + page.resumptionToken());
      }
      page = applyPage(importer, "resumptionToken=" + encodeValue(page.resumptionToken()));
      // The remaining records would count as deleted.
      if (page.hasNoMatch() && (listSize == 0 || recordCount < listSize)) {
        throw createError("answers its own resumption token with noRecordsMatch");
      }
      recordCount += page.recordCount();
      listSize = page.listSize() > 0 ? page.listSize() : listSize;
    }
    // An endpoint that keeps a cursor under one token answers a repeated request with the next
    // page.
    if (hasLostResponse && (listSize > 0 ? recordCount < listSize : repeatsTokens)) {
      throw createError("may have skipped a page after a broken transfer");
    }
    return new Harvest(day, Math.max(0, listSize - recordCount));
  }

  private static @Nullable LocalDate parseDay(String timestamp) {
    try {
      return LocalDate.parse(timestamp.split("T", 2)[0]);
    } catch (DateTimeException e) {
      return null;
    }
  }

  private OaiPage applyPage(MetadataImporter importer, String arguments)
      throws IOException, SQLException {
    try (XmlReader reader = requestPage("verb=ListRecords&" + arguments)) {
      return importer.readOaiResponse(reader);
    }
  }

  private XmlReader requestPage(String query) throws IOException {
    URI uri =
        URI.create(endpoint.url() + (endpoint.url().getRawQuery() == null ? "?" : "&") + query);
    downloadPage(uri);
    XmlReader reader = new XmlReader(Files.newInputStream(pageFile), uri.toString(), notes);
    if (!reader.getName().equals("OAI-PMH")) {
      reader.close();
      throw createError("answers with <" + reader.getName() + ">. Name its base URL");
    }
    return reader;
  }

  /** Unlike {@code HttpClient}, this connection has a timeout for each read of the body. */
  private void downloadPage(URI uri) throws IOException {
    for (int attempt = 1; ; attempt++) {
      HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection();
      connection.setConnectTimeout((int) CONNECT_TIMEOUT.toMillis());
      connection.setReadTimeout((int) READ_TIMEOUT.toMillis());
      connection.setRequestProperty("User-Agent", "peerquery");
      connection.setRequestProperty("Accept", "text/xml, */*");
      connection.setRequestProperty("Accept-Encoding", "gzip");
      Duration delay = Duration.ofSeconds(attempt);
      int maxAttempts = MAX_ATTEMPTS;
      String problem;
      try {
        int status = connection.getResponseCode();
        // Some endpoints give OAI-PMH's errors this status.
        if (status == HttpURLConnection.HTTP_OK || status == HTTP_UNPROCESSABLE_CONTENT) {
          saveBody(connection);
          return;
        }
        String location = connection.getHeaderField("Location");
        problem =
            "answers with HTTP " + status + (location == null ? "" : ", moved to " + location);
        Duration retryDelay = readRetryDelay(connection);
        if (retryDelay != null) {
          delay = retryDelay;
          maxAttempts = MAX_THROTTLED_ATTEMPTS;
        } else {
          hasLostResponse = true;
        }
        if (status < HttpURLConnection.HTTP_INTERNAL_ERROR && status != HTTP_TOO_MANY_REQUESTS) {
          throw createError(problem + ". Correct its URL");
        }
      } catch (IOException e) {
        problem = "cannot be read: " + e;
        hasLostResponse = true;
      }
      connection.disconnect();
      if (attempt >= maxAttempts || delay.compareTo(MAX_RETRY_DELAY) > 0) {
        throw createError(problem);
      }
      try {
        Thread.sleep(delay);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw createError(problem);
      }
    }
  }

  /** Reads {@code Retry-After}, which has seconds or a time by the endpoint's clock. */
  private static @Nullable Duration readRetryDelay(HttpURLConnection connection) {
    long seconds = connection.getHeaderFieldLong("Retry-After", -1);
    if (seconds >= 0) {
      return Duration.ofSeconds(seconds);
    }
    long retryMillis = connection.getHeaderFieldDate("Retry-After", 0);
    long nowMillis = connection.getHeaderFieldDate("Date", System.currentTimeMillis());
    return retryMillis == 0 ? null : Duration.ofMillis(Math.max(1000, retryMillis - nowMillis));
  }

  private void saveBody(HttpURLConnection connection) throws IOException {
    boolean isCompressed = "gzip".equalsIgnoreCase(connection.getContentEncoding());
    InputStream errorBody = connection.getErrorStream();
    try (InputStream body = errorBody != null ? errorBody : connection.getInputStream();
        InputStream decoded = isCompressed ? new GZIPInputStream(body) : body) {
      long byteCount = Files.copy(decoded, pageFile, StandardCopyOption.REPLACE_EXISTING);
      if (!isCompressed && byteCount < connection.getContentLengthLong()) {
        throw new IOException("the response ends after " + byteCount + " bytes");
      }
    }
  }

  private PeerQueryException createError(String problem) {
    return new PeerQueryException(
        ErrorCode.UNAVAILABLE, "The OAI-PMH endpoint " + endpoint.url() + " " + problem + ".");
  }

  private static String encodeValue(String value) {
    return URLEncoder.encode(value, StandardCharsets.UTF_8).replace("+", "%20");
  }
}
