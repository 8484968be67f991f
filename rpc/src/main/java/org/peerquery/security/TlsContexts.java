package org.peerquery.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import javax.net.ssl.SSLException;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/**
 * Builds TLS contexts, on BoringSSL where its native library loads and on the JDK elsewhere.
 *
 * <p>Between members, the handshake only proves that each side holds the key of its certificate.
 * There is no chain to validate: the transport compares that key with the fingerprint in the
 * registry before it sends or accepts a message, and again whenever the members change.
 */
public final class TlsContexts {
  private static final String PEER_PROTOCOL = "TLSv1.3";

  private TlsContexts() {}

  public static SslContext createPeerServerContext(Identity identity) {
    return buildContext(
        createServerBuilder(identity)
            .protocols(PEER_PROTOCOL)
            .clientAuth(ClientAuth.REQUIRE)
            .trustManager(InsecureTrustManagerFactory.INSTANCE));
  }

  public static SslContext createPeerClientContext(Identity identity) {
    return buildContext(
        SslContextBuilder.forClient()
            .keyManager(identity.getPrivateKey(), identity.getCertificate())
            .protocols(PEER_PROTOCOL)
            .endpointIdentificationAlgorithm(null)
            .trustManager(InsecureTrustManagerFactory.INSTANCE));
  }

  /** Returns the context of an HTTPS server that presents {@code identity}. */
  public static SslContext createHttpsContext(Identity identity) {
    return buildContext(createServerBuilder(identity));
  }

  private static SslContextBuilder createServerBuilder(Identity identity) {
    return SslContextBuilder.forServer(identity.getPrivateKey(), identity.getCertificate());
  }

  private static SslContext buildContext(SslContextBuilder builder) {
    try {
      return builder.build();
    } catch (SSLException e) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION, "cannot set up TLS: " + e.getMessage(), e);
    }
  }
}
