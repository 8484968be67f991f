package org.peerquery.cli.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.peerquery.TestPorts;

class OaiHarvestTest extends ImportFixture {
  private static final String FIRST_PAGE = "verb=ListRecords&metadataPrefix=oai_dc&set=a:b";
  private static final String SECOND_PAGE = "verb=ListRecords&resumptionToken=2 &/x";
  private static final String CHANGES = FIRST_PAGE + "&from=2026-03-04";

  private final Map<String, String> responsesByQuery = new ConcurrentHashMap<>();
  private final AtomicInteger busyResponseCount = new AtomicInteger();
  private HttpServer server;
  private volatile String responseDay = "2026-03-05";

  /**
   * Each may answer one request in place of {@link #responsesByQuery}, and returns whether it has.
   */
  private final Queue<Fault> faults = new ConcurrentLinkedQueue<>();

  private interface Fault {
    boolean handleRequest(HttpExchange exchange) throws IOException;
  }

  @BeforeEach
  void startEndpoint() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), TestPorts.allocatePorts(1)),
            0,
            "/oai",
            this::sendResponse);
    server.start();
    setDeletionPolicy("persistent");
    setPage(FIRST_PAGE, formatRecord("1", "One") + "<resumptionToken>2 &amp;/x</resumptionToken>");
    setPage(
        SECOND_PAGE, formatRecord("2", "Two") + formatRecord("3", "Three") + "<resumptionToken/>");
    busyResponseCount.set(1);
    runImport("http://127.0.0.1:" + server.getAddress().getPort() + "/oai", "--set", "a:b");
  }

  @AfterEach
  void stopEndpoint() {
    server.stop(0);
  }

  private void sendResponse(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (busyResponseCount.getAndDecrement() > 0) {
        exchange.getResponseHeaders().add("Retry-After", "0");
        exchange.sendResponseHeaders(503, -1);
        return;
      }
      Fault fault = faults.poll();
      if (fault != null && fault.handleRequest(exchange)) {
        return;
      }
      byte[] body =
          "<OAI-PMH xmlns='http://www.openarchives.org/OAI/2.0/'><responseDate>%sT10:00:00Z</responseDate>%s</OAI-PMH>"
              .formatted(
                  responseDay,
                  responsesByQuery.getOrDefault(
                      exchange.getRequestURI().getQuery(), "<error code='badResumptionToken'/>"))
              .getBytes(StandardCharsets.UTF_8);
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private void setDeletionPolicy(String policy) {
    responsesByQuery.put(
        "verb=Identify", "<Identify><deletedRecord>" + policy + "</deletedRecord></Identify>");
  }

  private void setPage(String query, String records) {
    responsesByQuery.put(query, "<ListRecords>" + records + "</ListRecords>");
  }

  private static String formatRecord(String id, String title) {
    return "<record><header><identifier>%s</identifier></header><metadata><oai_dc:dc><dc:title>%s</dc:title><dc:creator>%2$s</dc:creator><dc:date>2020-01-01T10:00:00Z</dc:date><dc:date>1790</dc:date></oai_dc:dc></metadata></record>"
        .formatted(id, title);
  }

  private List<String> listRecords() throws Exception {
    return queryCatalog(
        "SELECT id, title, date, name FROM record FULL JOIN record_agent ON record_id = id ORDER BY id");
  }

  @Test
  void appliesChangesAndDeletionsSinceTheLastHarvest() throws Exception {
    assertThat(listRecords())
        .containsExactly("1|One|1790|One", "2|Two|1790|Two", "3|Three|1790|Three");
    responsesByQuery.remove(FIRST_PAGE);
    setPage(
        CHANGES,
        formatRecord("1", "Edited")
            + "<record><header status='deleted'><identifier>3</identifier></header></record>");
    runImport();
    responsesByQuery.put(CHANGES, "<error code='noRecordsMatch'/>");
    runImport();
    assertThat(listRecords()).containsExactly("1|Edited|1790|Edited", "2|Two|1790|Two");
    assertThat(directory.resolve("peer/catalog.db"))
        .content(StandardCharsets.ISO_8859_1)
        .doesNotContain("Three");
  }

  @Test
  void readsAllRecordsOfAnEndpointThatForgetsDeletions() throws Exception {
    setDeletionPolicy("transient");
    setPage(FIRST_PAGE, formatRecord("2", "Two"));
    runImport();
    assertThat(listRecords()).containsExactly("2|Two|1790|Two");
  }

  @Test
  void readsAllRecordsIfTheStateBelongsToAnotherCatalog() throws Exception {
    writeFile(
        "peer/catalog.db.import",
        Files.readString(directory.resolve("peer/catalog.db.import"))
            .replace("revision=", "revision=1"));
    setPage(FIRST_PAGE, formatRecord("2", "Two"));
    runImport();
    assertThat(listRecords()).containsExactly("2|Two|1790|Two");
  }

  @Test
  void keepsTheCatalogIfAHarvestDoesNotFinish() throws Exception {
    List<String> records = listRecords();
    setPage(CHANGES, formatRecord("1", "Edited") + "<resumptionToken>gone</resumptionToken>");
    assertThat(runFailingImport()).contains("badResumptionToken");
    setPage("verb=ListRecords&resumptionToken=gone", "<resumptionToken>gone</resumptionToken>");
    assertThat(runFailingImport()).contains("repeats the page");
    responsesByQuery.put("verb=ListRecords&resumptionToken=gone", "<error code='noRecordsMatch'/>");
    assertThat(runFailingImport()).contains("noRecordsMatch");
    busyResponseCount.set(Integer.MAX_VALUE);
    assertThat(runFailingImport()).contains("HTTP 503");
    assertThat(listRecords()).isEqualTo(records);
  }

  private static Fault createResponse(int status, String header, String value) {
    return exchange -> {
      exchange.getResponseHeaders().add(header, value);
      exchange.sendResponseHeaders(status, -1);
      return true;
    };
  }

  private void setStateDay(String key, String day) throws IOException {
    Path stateFile = directory.resolve("peer/catalog.db.import");
    Files.writeString(
        stateFile,
        Files.readString(stateFile).replaceFirst("(?m)^" + key + "=.*", key + "=" + day));
  }

  @Test
  void readsAllRecordsAfterAHarvestUnderAClockThatWasAhead() throws Exception {
    setStateDay("full_harvest_day", "9000-01-01");
    setPage(FIRST_PAGE, formatRecord("2", "Two"));
    runImport();
    assertThat(listRecords()).containsExactly("2|Two|1790|Two");
  }

  @Test
  void asksForNoChangesFromAFutureDay() throws Exception {
    responseDay = "9000-01-02";
    setPage(CHANGES, "");
    runImport();
    assertThat(directory.resolve("peer/catalog.db.import")).content().doesNotContain("9000-");
  }

  @Test
  void keepsTheCatalogIfAFullListIsEmptyOrShort() throws Exception {
    setDeletionPolicy("no");
    responsesByQuery.put(FIRST_PAGE, "<error code='noRecordsMatch'/>");
    assertThat(runFailingImport()).contains("lists no records");
    setPage(FIRST_PAGE, formatRecord("1", "One") + "<resumptionToken completeListSize='3'/>");
    assertThat(runFailingImport()).contains("fewer records than it announces");
    assertThat(listRecords()).hasSize(3);
  }

  @Test
  void repeatsAFullHarvestThatLostRecords() throws Exception {
    setStateDay("full_harvest_day", "2000-01-01");
    setPage(SECOND_PAGE, "<resumptionToken/>");
    runImport();
    setPage(SECOND_PAGE, formatRecord("2", "Two"));
    runImport();
    assertThat(listRecords()).hasSize(2);
  }

  @Test
  void refusesAListThatSkippedAPageAfterABrokenTransfer() throws Exception {
    setPage(
        CHANGES,
        formatRecord("1", "Edited")
            + "<resumptionToken completeListSize='4'>2 &amp;/x</resumptionToken>");
    faults.addAll(List.of(_ -> false, _ -> false, createResponse(502, "Via", "proxy")));
    assertThat(runFailingImport()).contains("skipped a page");
  }

  @Test
  void endsIfAPageReturnsUnderANewToken() throws Exception {
    setPage(CHANGES, formatRecord("1", "One") + "<resumptionToken>a</resumptionToken>");
    setPage(
        "verb=ListRecords&resumptionToken=a",
        formatRecord("1", "One") + "<resumptionToken>b</resumptionToken>");
    assertThat(runFailingImport()).contains("repeats the page");
  }

  @Test
  void acceptsASurplusTokenAfterAllAnnouncedRecords() throws Exception {
    setPage(
        CHANGES,
        formatRecord("4", "Four") + "<resumptionToken completeListSize='1'>a</resumptionToken>");
    responsesByQuery.put("verb=ListRecords&resumptionToken=a", "<error code='noRecordsMatch'/>");
    runImport();
    assertThat(listRecords()).hasSize(4);
  }

  @Test
  void followsARedirect() throws Exception {
    setPage(CHANGES, formatRecord("4", "Four"));
    faults.add(createResponse(302, "Location", "/oai/replica?verb=Identify"));
    runImport();
    assertThat(listRecords()).hasSize(4);
  }

  @Test
  void obeysRetryAfter() throws Exception {
    setPage(CHANGES, formatRecord("4", "Four"));
    faults.add(createResponse(503, "Retry-After", "Fri, 01 Jan 2100 00:00:00 GMT"));
    assertThat(runFailingImport()).contains("HTTP 503");
    busyResponseCount.set(6);
    runImport();
  }
}
