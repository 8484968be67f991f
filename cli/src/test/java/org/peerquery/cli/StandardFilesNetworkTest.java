package org.peerquery.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.cli.CommandNetwork.checkSuccess;
import static org.peerquery.cli.CommandNetwork.runWords;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.storage.config.PeerConfig;

class StandardFilesNetworkTest {
  private static final String QUERY =
      "SELECT RECORD_ID(l), RECORD_URL(l), p.title FROM letter l JOIN letter_agent a ON a.letter_id = l.id LEFT JOIN letter p ON p.id = l.parent_id WHERE a.authority = 'https://d-nb.info/gnd/104234644'";

  @TempDir Path root;

  @Test
  void draftsLinkTwoFormatsAndEachPublishReadsTheSource() throws Exception {
    Path findingAid = Files.copy(Path.of("examples/files/finding-aid.xml"), root.resolve("a.xml"));
    Path letters = Files.copy(Path.of("examples/files/letters.xml"), root.resolve("b.xml"));
    checkSuccess(runWords("peer import", root.resolve("archive"), findingAid));
    checkSuccess(runWords("peer import", root.resolve("edition"), letters));
    // The first publish does not need the source.
    Files.delete(letters);
    try (CommandNetwork network = new CommandNetwork(root)) {
      checkSuccess(network.createState("archive", "create archive --host 127.0.0.1"));
      network.startPeer("archive");
      network.waitUntilReady("archive");
      String invitation = network.invitePeer("archive", "edition");
      checkSuccess(network.createState("edition", "join " + invitation + " --host 127.0.0.1"));
      network.startPeer("edition");
      network.waitUntilReady("edition");
      checkSuccess(network.callPeer("edition", "mapping draft archive edition --save"));
      assertThat(
              checkSuccess(network.callPeer("archive", "mapping draft edition archive --save"))
                  .err())
          .isEmpty();
      assertThat(network.callPeer("archive", "mapping draft edition archive --save").err())
          .contains("does not replace it");
      assertThat(queryEdition(network, QUERY))
          .contains(
              "archive/unit/zach.ceres,https://archive.example.org/zach,Notebooks",
              "edition/letter/astronomers.1,https://edition.example.org/letters/1,");
      assertThat(
              queryEdition(
                  network,
                  "SELECT f.title FROM letter u, letter f WHERE WITHIN(u, f) AND RECORD_ID(u) = 'archive/unit/zach.ceres'"))
          .contains("Search for Ceres", "Notebooks")
          .hasLineCount(4);
      for (PeerConfig.SavedSearch search :
          PeerConfig.loadFile(root.resolve("edition/peer.yaml")).searches()) {
        assertThat(queryEdition(network, search.sql().replace("?", "'gauss'")))
            .contains("Search for Ceres", "Wilhelm Olbers");
      }

      assertThat(network.callPeer("edition", "peer publish").err()).contains("`source`", "b.xml");
      assertThat(network.callPeer("edition", "status").exitStatus()).isEqualTo(3);
      assertThat(network.getClient("edition").requestText("GET", "/metrics", ""))
          .contains("peerquery_publish_failing 1");
      checkSuccess(network.callPeer("archive", "status"));
      assertThat(network.getClient("archive").requestText("GET", "/metrics", ""))
          .contains("peerquery_publish_failing 0");
      Files.writeString(
          findingAid,
          Files.readString(findingAid).replace("id=\"ceres\"", "audience=\"internal\""));
      assertThat(checkSuccess(network.callPeer("archive", "peer publish")).err())
          .contains("were omitted: 2");
      assertThat(queryEdition(network, QUERY)).contains("astronomers.1").doesNotContain("zach");
    }
  }

  private static String queryEdition(CommandNetwork network, String sql) throws Exception {
    return checkSuccess(network.callPeer("edition", "query --format csv --timeout-ms 60000", sql))
        .out()
        .replace("\"", "");
  }
}
