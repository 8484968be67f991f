package org.peerquery.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.security.Identity;

class ClusterDirectoryTest {
  @Test
  void restoresTheReplacedKeyAndNoDamagedOne(@TempDir Path root) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root);
    directory.createPeer(
        ClusterDirectory.createSettings("jena", "127.0.0.1", 7000),
        Identity.generateIdentity("jena"));
    Path keyFile = directory.getPeerState("jena").getIdentityFile();
    String earlierKey = Files.readString(keyFile);
    Identity replacement = Identity.generateIdentity("jena");
    replacement.saveFile(keyFile);
    directory.backUpKey("jena");
    Files.writeString(keyFile, "damaged");
    assertThatThrownBy(() -> directory.backUpKey("jena")).hasMessageContaining("identity.pem");

    Files.delete(keyFile);
    directory.getPeerState("jena").restoreFrom(directory.getCredentials("jena"));
    assertThat(Identity.loadFile(keyFile).getFingerprint()).isEqualTo(replacement.getFingerprint());
    assertThat(root.resolve("credentials/jena/identity.pem.replaced")).hasContent(earlierKey);
  }
}
