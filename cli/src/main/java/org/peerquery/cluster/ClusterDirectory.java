package org.peerquery.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.peerquery.security.Identity;
import org.peerquery.security.Secrets;
import org.peerquery.server.PeerSettings;
import org.peerquery.server.StateDirectory;
import org.peerquery.server.http.Tokens;

/**
 * The paths under a cluster's {@code --state} directory. Each peer's keys and tokens are also kept
 * outside its state directory, so that a peer that loses that directory keeps its identity.
 */
record ClusterDirectory(Path root) {
  ClusterDirectory {
    root = root.toAbsolutePath().normalize();
  }

  Path getCaFile() {
    return root.resolve("ca.pem");
  }

  StateDirectory getPeerState(String peer) {
    return new StateDirectory(root.resolve("peers").resolve(peer));
  }

  StateDirectory getCredentials(String peer) {
    return new StateDirectory(root.resolve("credentials").resolve(peer));
  }

  /**
   * Copies a replaced key of {@code peer} to its credentials. The earlier copy is kept beside it,
   * since the state directory may instead be a backup from before a replacement.
   */
  void backUpKey(String peer) throws IOException {
    Path keyFile = getPeerState(peer).getIdentityFile();
    Path copyFile = getCredentials(peer).getIdentityFile();
    if (Files.exists(copyFile) && Files.mismatch(keyFile, copyFile) >= 0) {
      // A damaged key fails here, and replaces no intact copy.
      var _ = Identity.loadFile(keyFile);
      Secrets.writeSecretFile(
          copyFile.resolveSibling("identity.pem.replaced"), Files.readString(copyFile));
      Secrets.writeSecretFile(copyFile, Files.readString(keyFile));
    }
  }

  /** Returns the HTTPS key that all peers of {@code host} share. */
  Path getHostIdentityFile(String host) {
    return root.resolve("hosts").resolve(host + ".pem");
  }

  /** Returns the file that exists until the bootstrap mappings into {@code peer} are saved. */
  Path getPendingMappingsFile(String peer) {
    return getCredentials(peer).path().resolve("pending-mappings.json");
  }

  Path getLogFile(String peer) {
    return getPeerState(peer).path().resolve("peer.log");
  }

  static PeerSettings createSettings(String name, String host, int httpPort) {
    return new PeerSettings(name, host, httpPort + 1, host, httpPort);
  }

  /** Writes the key and the settings of a new peer, and generates its tokens. */
  ClusterFile.Peer createPeer(PeerSettings settings, Identity identity) throws IOException {
    String name = settings.name();
    String host = settings.httpHost();
    StateDirectory credentials = getCredentials(name);
    credentials.createDirectory();
    identity.saveFile(credentials.getIdentityFile());
    credentials.initializeFiles(settings);
    if (settings.usesHttps()) {
      Secrets.writeSecretFile(
          credentials.getHttpsIdentityFile(), Files.readString(getHostIdentityFile(host)));
    }
    StateDirectory state = getPeerState(name);
    state.restoreFrom(credentials);
    Tokens tokens = credentials.readTokens();
    return new ClusterFile.Peer(
        name,
        settings.getUrl(),
        null,
        state.path().toString(),
        false,
        false,
        false,
        host,
        settings.address().port(),
        tokens.queryToken(),
        tokens.adminToken());
  }
}
