package org.peerquery.cli.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.peerquery.importer.RefreshProcess;
import org.peerquery.storage.config.PeerConfig;

class RefreshConfigTest extends ImportFixture {
  @Test
  void childProcessIgnoresAnEditOfPeerYamlAfterItsLoad() throws Exception {
    writeFile("photos-open.csv", "title,year\nMill,1790\n");
    runImport(directory.resolve("photos-open*.csv"));
    Path configFile = directory.resolve("peer/peer.yaml");
    String draft = Files.readString(configFile);
    String text =
        "tables: all\n" + draft.substring(draft.indexOf("# source:")).replaceAll("(?m)^# ", "");
    Files.writeString(configFile, text);
    PeerConfig config = PeerConfig.loadFile(configFile);
    String table =
        queryCatalog("SELECT name FROM sqlite_master WHERE name LIKE 'photos%'").getFirst();

    writeFile("photos-open.csv", "title,year\nMill,1790\nPond,1791\n");
    Files.writeString(configFile, text + "views: {half: [written");
    RefreshProcess.refreshCatalog(config);

    assertThat(queryCatalog("SELECT title FROM " + table)).containsExactly("Mill", "Pond");
  }
}
