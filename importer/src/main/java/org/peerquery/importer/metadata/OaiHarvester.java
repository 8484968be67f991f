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
  private static final int HTTP_TOO_MANY_REQUESTS = 429;

  private final Source.Endpoint endpoint;
  private final Path pageFile;
  private final ImportNotes notes;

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

  /**
   * Applies all records, or those that have changed since the day {@code from}. Returns the day on
   * which the harvest began by the endpoint's clock, or null if it gave none.
   */
  public @Nullable LocalDate harvestRecords(MetadataImporter importer, @Nullable LocalDate from)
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
    // An endpoint with a cursor may repeat its token, but not together with the same records.
    Set<String> seenPages = new HashSet<>();
    while (!page.resumptionToken().isEmpty()) {
      if (!seenPages.add(page.identifierHash() + " " + page.resumptionToken())) {
        throw createError("repeats the page with the resumption token " + page.resumptionToken());
      }
      page = applyPage(importer, "resumptionToken=" + encodeValue(page.resumptionToken()));
      // The remaining records would count as deleted.
      if (page.hasNoMatch()) {
        throw createError("answers its own resumption token with noRecordsMatch");
      }
    }
    return day;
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
      connection.setInstanceFollowRedirects(false);
      connection.setRequestProperty("User-Agent", "peerquery");
      connection.setRequestProperty("Accept", "text/xml, */*");
      connection.setRequestProperty("Accept-Encoding", "gzip");
      Duration delay = Duration.ofSeconds(attempt);
      String problem;
      try {
        int status = connection.getResponseCode();
        if (status == HttpURLConnection.HTTP_OK) {
          saveBody(connection);
          return;
        }
        String location = connection.getHeaderField("Location");
        problem =
            "answers with HTTP " + status + (location == null ? "" : ", moved to " + location);
        delay = Duration.ofSeconds(connection.getHeaderFieldLong("Retry-After", attempt));
        if (status < HttpURLConnection.HTTP_INTERNAL_ERROR && status != HTTP_TOO_MANY_REQUESTS) {
          throw createError(problem + ". Correct its URL");
        }
      } catch (IOException e) {
        problem = "cannot be read: " + e;
      }
      connection.disconnect();
      if (attempt == MAX_ATTEMPTS || delay.compareTo(MAX_RETRY_DELAY) > 0) {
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

  private void saveBody(HttpURLConnection connection) throws IOException {
    boolean isCompressed = "gzip".equalsIgnoreCase(connection.getContentEncoding());
    try (InputStream body = connection.getInputStream();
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
