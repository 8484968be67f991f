package org.peerquery.cli.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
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
      byte[] body =
          "<OAI-PMH xmlns='http://www.openarchives.org/OAI/2.0/'><responseDate>2026-03-05T10:00:00Z</responseDate>%s</OAI-PMH>"
              .formatted(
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
}
