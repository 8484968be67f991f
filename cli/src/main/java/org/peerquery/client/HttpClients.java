package org.peerquery.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/** Configures the connections to a peer's HTTP API. */
public final class HttpClients {
  private HttpClients() {}

  static HttpClient createHttpClient(String url, @Nullable Path caFile) throws IOException {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(Duration.ofSeconds(10));
    if (caFile != null) {
      builder.sslContext(createSslContext(caFile));
    } else if (url.startsWith("http:")) {
      // Plain HTTP never uses the context, and a working one takes 0.1 s to initialize.
      builder.sslContext(new SSLContext(null, null, "none") {}).sslParameters(new SSLParameters());
    }
    return builder.build();
  }

  /** Returns a context that trusts the certificates in the PEM file {@code caFile} alone. */
  public static SSLContext createSslContext(Path caFile) throws IOException {
    try (InputStream input = Files.newInputStream(caFile)) {
      KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
      trustStore.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        trustStore.setCertificateEntry("ca" + trustStore.size(), certificate);
      }
      TrustManagerFactory factory =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(trustStore);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, factory.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException exception) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          caFile + " is not a PEM certificate: " + exception.getMessage(),
          exception);
    }
  }
}
