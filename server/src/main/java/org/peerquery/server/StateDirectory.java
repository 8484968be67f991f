package org.peerquery.server;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.state.DurableFiles;
import org.peerquery.security.CertificateAuthority;
import org.peerquery.security.Identity;
import org.peerquery.security.Secrets;
import org.peerquery.security.TlsContexts;
import org.peerquery.server.http.RenewableTlsContext;
import org.peerquery.server.http.Tokens;

/** The files in a peer's state directory that identify it. The registry adds its own. */
public record StateDirectory(Path path) {
  private static final String SETTINGS_FILE = "peer.properties";
  private static final String ACCEPTED_LAYOUT_FILE = "accepted-layout.json";
  private static final String IDENTITY_FILE = "identity.pem";
  private static final String HTTPS_IDENTITY_FILE = "https.pem";
  public static final String QUERY_TOKEN_FILE = "query.token";
  private static final String ADMIN_TOKEN_FILE = "admin.token";
  private static final int MIN_TOKEN_LENGTH = 16;

  public StateDirectory {
    path = path.toAbsolutePath().normalize();
  }

  /**
   * Writes the settings, generates the key and the tokens unless they exist, and returns the key.
   */
  public Identity initializeFiles(PeerSettings settings) throws IOException {
    Identity identity = createCredentials(settings.name());
    writeSettings(settings);
    return identity;
  }

  /** Generates the key and the tokens unless they exist, and returns the key. */
  public Identity createCredentials(String name) throws IOException {
    createDirectory();
    Identity identity = Identity.loadOrGenerate(getIdentityFile(), name);
    for (String tokenFile : List.of(QUERY_TOKEN_FILE, ADMIN_TOKEN_FILE)) {
      if (!Files.exists(path.resolve(tokenFile))) {
        Secrets.writeSecretFile(path.resolve(tokenFile), Secrets.generateToken() + "\n");
      }
    }
    return identity;
  }

  /** Restores each identifying file that is missing here from {@code backup}. */
  public void restoreFrom(StateDirectory backup) throws IOException {
    createDirectory();
    for (String name :
        List.of(
            IDENTITY_FILE,
            HTTPS_IDENTITY_FILE,
            QUERY_TOKEN_FILE,
            ADMIN_TOKEN_FILE,
            SETTINGS_FILE)) {
      if (!Files.exists(path.resolve(name)) && Files.exists(backup.path.resolve(name))) {
        Secrets.writeSecretFile(path.resolve(name), Files.readString(backup.path.resolve(name)));
      }
    }
  }

  public boolean isInitialized() {
    return Files.exists(path.resolve(SETTINGS_FILE));
  }

  public PeerSettings readSettings() throws IOException {
    if (!isInitialized()) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          path
              + " is not a peer's state directory; create it with 'peerquery peer join' or 'peerquery peer create'");
    }
    return PeerSettings.readFile(path.resolve(SETTINGS_FILE));
  }

  /** The peer uses {@code settings} from its next start. */
  public void writeSettings(PeerSettings settings) throws IOException {
    Secrets.writeSecretFile(path.resolve(SETTINGS_FILE), settings.formatProperties());
  }

  public Tokens readTokens() throws IOException {
    return new Tokens(
        readToken(path.resolve(QUERY_TOKEN_FILE)), readToken(path.resolve(ADMIN_TOKEN_FILE)));
  }

  public void writeTokens(Tokens tokens) throws IOException {
    Secrets.writeSecretFile(path.resolve(QUERY_TOKEN_FILE), tokens.queryToken() + "\n");
    Secrets.writeSecretFile(path.resolve(ADMIN_TOKEN_FILE), tokens.adminToken() + "\n");
  }

  public boolean hasRegistryFiles() {
    return Files.exists(DurableFiles.resolveRegistryDirectory(path));
  }

  public Path getIdentityFile() {
    return path.resolve(IDENTITY_FILE);
  }

  public Path getHttpsIdentityFile() {
    return path.resolve(HTTPS_IDENTITY_FILE);
  }

  AcceptedLayoutFile getAcceptedLayoutFile() {
    return new AcceptedLayoutFile(path.resolve(ACCEPTED_LAYOUT_FILE));
  }

  Path getPersonalTokensFile() {
    return path.resolve("personal-tokens.tsv");
  }

  Path getMirrorDirectory() {
    return path.resolve("mirrors");
  }

  Path getFilterDirectory() {
    return path.resolve("filters");
  }

  public Path getSnapshotDirectory() {
    return path.resolve("snapshots");
  }

  /** Returns whether a member has accepted a layout or sent a publish from this directory. */
  public boolean hasServed() {
    return Files.exists(path.resolve(ACCEPTED_LAYOUT_FILE)) || Files.exists(getPublishLogFile());
  }

  Path getPublishLogFile() {
    return path.resolve("publish.state");
  }

  /** Returns the file of the member's own certificate, which need not exist. */
  public Path getHttpsChainFile() {
    return path.resolve("https-chain.pem");
  }

  Path getSummaryFile() {
    return path.resolve("summary.cache");
  }

  /** Locks the directory until the result is closed or the process ends. */
  public AutoCloseable acquireLock() throws IOException {
    FileChannel channel =
        FileChannel.open(
            path.resolve("peer.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    boolean isLocked;
    try {
      isLocked = channel.tryLock() != null;
    } catch (OverlappingFileLockException heldByThisProcess) {
      isLocked = false;
    }
    if (!isLocked) {
      channel.close();
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION, "a peer already runs in " + path + "; stop it first");
    }
    return channel;
  }

  /** Prefers the member's own certificate. With none, it creates one, and {@code ca.pem}. */
  SslContext loadHttpsContext(PeerSettings settings) throws IOException {
    return new RenewableTlsContext(
        getHttpsChainFile(), path.resolve("https-key.pem"), () -> loadGeneratedContext(settings));
  }

  private SslContext loadGeneratedContext(PeerSettings settings) throws IOException {
    if (!Files.exists(getHttpsIdentityFile())) {
      CertificateAuthority authority = new CertificateAuthority();
      authority.writeCertificate(path.resolve("ca.pem"));
      authority
          .issueServerIdentity(
              settings.name(),
              List.of(settings.httpHost(), "localhost", PeerSettings.LOOPBACK_HOST))
          .saveFile(getHttpsIdentityFile());
    }
    return TlsContexts.createHttpsContext(Identity.loadFile(getHttpsIdentityFile()));
  }

  public void createDirectory() throws IOException {
    Files.createDirectories(
        path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  private static String readToken(Path file) throws IOException {
    String token = Files.readString(file, StandardCharsets.ISO_8859_1).strip();
    if (!token.matches("\\p{Graph}{" + MIN_TOKEN_LENGTH + ",}")) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          file
              + " must hold one token of at least "
              + MIN_TOKEN_LENGTH
              + " printable ASCII characters, without a byte order mark");
    }
    return token;
  }
}
