package org.peerquery.storage.connector.server;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.function.Supplier;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Gives a JDBC driver the sockets of the {@link ServerConnector} that is connecting. The drivers
 * instantiate it by name, and ask only for unconnected sockets.
 */
public final class DriverSocketFactory extends SocketFactory {
  /** With {@code loginTimeout}, the PostgreSQL driver connects on a thread of its own. */
  static final ThreadLocal<@Nullable Supplier<Socket>> SUPPLIER = new InheritableThreadLocal<>();

  @Override
  public Socket createSocket() {
    Supplier<Socket> supplier = SUPPLIER.get();
    return supplier == null ? new Socket() : supplier.get();
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    return getDefault().createSocket(host, port);
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort)
      throws IOException {
    return getDefault().createSocket(host, port, localHost, localPort);
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    return getDefault().createSocket(host, port);
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort)
      throws IOException {
    return getDefault().createSocket(host, port, localHost, localPort);
  }
}
