package org.peerquery.server.http;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.Predicate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.protocol.Tasks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the certificate that two files hold now, or else the peer's generated one. A new
 * connection checks the files' attributes, at most once a second. Thread-safe.
 */
public final class RenewableTlsContext extends SslContext {
  private static final Logger LOGGER = LoggerFactory.getLogger(RenewableTlsContext.class);
  public static final long CHECK_INTERVAL_MILLIS = 1_000;

  /** The caller is an event loop, which must not wait for a stalled disk. */
  private static final long MAX_CHECK_WAIT_MILLIS = 50;

  private final Path chainFile;
  private final Path keyFile;
  private final ExecutorService checkPool = Tasks.createPool("certificate-check", 1, 1);
  private List<Map<String, Object>> loadedAttributes;

  /** Each check repeats a failed load, and logs the failure only if the files differ from these. */
  private List<Map<String, Object>> lastCheckedAttributes = List.of();

  private volatile SslContext current;

  /** Empty while the generated certificate is in use. */
  private List<X509Certificate> currentChain = List.of();

  private CompletableFuture<?> lastCheck = CompletableFuture.completedFuture(true);
  private Deadline nextCheck = Deadline.afterMillis(0);

  /** Creates the context of the generated certificate. */
  public interface Fallback {
    SslContext loadContext() throws IOException;
  }

  public RenewableTlsContext(Path chainFile, Path keyFile, Fallback fallback) throws IOException {
    this.chainFile = chainFile;
    this.keyFile = keyFile;
    loadedAttributes = List.of(readAttributes(chainFile), readAttributes(keyFile));
    if (Files.isSymbolicLink(chainFile) && !Files.exists(chainFile)) {
      LOGGER.warn(
          "The generated certificate is in use, since the target of the link {} is missing or inaccessible",
          chainFile);
    }
    current = Files.exists(chainFile) ? loadFiles(chainFile, keyFile) : fallback.loadContext();
  }

  @Override
  public boolean isClient() {
    return false;
  }

  @Override
  public List<String> cipherSuites() {
    return getCurrent().cipherSuites();
  }

  @Override
  @SuppressWarnings("deprecation")
  public io.netty.handler.ssl.ApplicationProtocolNegotiator applicationProtocolNegotiator() {
    return getCurrent().applicationProtocolNegotiator();
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator) {
    return getCurrent().newEngine(allocator);
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator, String peerHost, int peerPort) {
    return getCurrent().newEngine(allocator, peerHost, peerPort);
  }

  @Override
  public SSLSessionContext sessionContext() {
    return getCurrent().sessionContext();
  }

  /** The OpenSSL context gives its own handlers a faster engine than {@link #newEngine} returns. */
  @Override
  protected SslHandler newHandler(ByteBufAllocator allocator, boolean startTls) {
    return startTls ? super.newHandler(allocator, true) : getCurrent().newHandler(allocator);
  }

  private SslContext getCurrent() {
    CompletableFuture<?> check = startDueCheck();
    if (check != null) {
      var _ = Tasks.awaitCompletion(check, MAX_CHECK_WAIT_MILLIS);
    }
    return current;
  }

  private synchronized @Nullable CompletableFuture<?> startDueCheck() {
    if (!nextCheck.isExpired() || !lastCheck.isDone()) {
      return null;
    }
    nextCheck = Deadline.afterMillis(CHECK_INTERVAL_MILLIS);
    lastCheck = Tasks.submitTask(checkPool, this::reloadChangedFiles);
    return lastCheck;
  }

  private SslContext reloadChangedFiles() {
    var attributes = List.of(readAttributes(chainFile), readAttributes(keyFile));
    if (!attributes.equals(loadedAttributes)) {
      try {
        current = loadFiles(chainFile, keyFile);
        loadedAttributes = attributes;
        LOGGER.info("New connections use the certificate in {}", chainFile);
      } catch (PeerQueryException exception) {
        if (!attributes.equals(lastCheckedAttributes)) {
          LOGGER.warn("The earlier certificate stays in use: {}", exception.getMessage());
        }
      }
    }
    lastCheckedAttributes = attributes;
    return current;
  }

  /** The change time also reveals corrected permissions. An inaccessible file has no attributes. */
  private static Map<String, Object> readAttributes(Path file) {
    try {
      return Files.readAttributes(file, "unix:ino,size,ctime");
    } catch (IOException _) {
      return Map.of();
    }
  }

  private SslContext loadFiles(Path chainFile, Path keyFile) {
    try {
      byte[] pem = Files.readAllBytes(chainFile);
      X509Certificate[] chain = toX509Certificates(new ByteArrayInputStream(pem));
      // Netty skips an unfinished block.
      String text = new String(pem, StandardCharsets.ISO_8859_1);
      if (text.lastIndexOf("-----BEGIN CERTIFICATE")
          > text.lastIndexOf("-----END CERTIFICATE-----")) {
        throw new GeneralSecurityException("the last certificate is truncated");
      }
      // Netty may parse the key with Bouncy Castle, whose EC keys the JDK's signatures refuse.
      PrivateKey key =
          KeyFactory.getInstance(chain[0].getPublicKey().getAlgorithm())
              .generatePrivate(
                  new PKCS8EncodedKeySpec(toPrivateKey(keyFile.toFile(), null).getEncoded()));
      checkKeyPair(key, chain[0]);
      checkIntermediates(List.of(chain));
      SslContext context = SslContextBuilder.forServer(key, chain).build();
      currentChain = List.of(chain);
      return context;
    } catch (GeneralSecurityException | IOException | IllegalArgumentException exception) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          exception.getMessage()
              + "; expected a PEM chain in "
              + chainFile
              + " and its PKCS#8 key in "
              + keyFile,
          exception);
    }
  }

  /**
   * A file that is cut between two certificates is valid PEM. It shows only by having fewer
   * intermediate certificates than {@link #currentChain}, and ending below no known root.
   */
  private void checkIntermediates(List<X509Certificate> chain) throws GeneralSecurityException {
    X500Principal issuer = chain.getLast().getIssuerX500Principal();
    if (chain.size()
            >= currentChain.stream()
                .filter(Predicate.not(RenewableTlsContext::isSelfIssued))
                .count()
        || isSelfIssued(chain.getLast())
        || issuer.equals(currentChain.getLast().getIssuerX500Principal())) {
      return;
    }
    TrustManagerFactory factory =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init((KeyStore) null);
    if (Arrays.stream(((X509TrustManager) factory.getTrustManagers()[0]).getAcceptedIssuers())
        .noneMatch(root -> root.getSubjectX500Principal().equals(issuer))) {
      throw new GeneralSecurityException(
          "the chain is shorter than the one in use, and may be truncated: append the certificate of "
              + issuer);
    }
  }

  private static boolean isSelfIssued(X509Certificate certificate) {
    return certificate.getIssuerX500Principal().equals(certificate.getSubjectX500Principal());
  }

  /**
   * A renewal replaces the two files one after the other, and a mixed pair fails every handshake.
   */
  private static void checkKeyPair(PrivateKey key, X509Certificate certificate)
      throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(
            switch (key.getAlgorithm()) {
              case "RSA" -> "SHA256withRSA";
              case "EC" -> "SHA256withECDSA";
              default -> key.getAlgorithm();
            });
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    if (!signature.verify(signed)) {
      throw new GeneralSecurityException("the key does not belong to the first certificate");
    }
  }
}
