package org.peerquery.server;

import java.io.IOException;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.NameCheck;
import org.peerquery.model.PeerQueryException;

/**
 * The name and the addresses of one peer, as stored in {@code peer.properties}.
 *
 * @param host the DNS name or IP address under which other members reach the peer
 * @param port the port of the peer-to-peer transport
 * @param listenPort the local port of that transport, which differs from {@code port} behind a
 *     gateway or a proxy
 * @param httpHost the DNS name or IP address under which clients reach the HTTP API
 */
public record PeerSettings(
    String name, String host, int port, int listenPort, String httpHost, int httpPort) {
  public static final String LOOPBACK_HOST = "127.0.0.1";
  private static final String FORMAT_VERSION = "1";
  private static final int MAX_PORT = 65_535;
  private static final Pattern HOST_PATTERN =
      Pattern.compile("[A-Za-z0-9]([A-Za-z0-9.-]*[A-Za-z0-9])?|[0-9A-Fa-f]*(:[0-9A-Fa-f]*){2,7}");
  private static final Pattern LOOPBACK_PATTERN =
      Pattern.compile("(?i)localhost|127(\\.[0-9]{1,3}){3}|::1");

  public PeerSettings {
    if (!NameCheck.NAME_PATTERN.matcher(name).matches()) {
      throw createError("peer name '" + name + "' does not match " + NameCheck.NAME_PATTERN);
    }
    for (String address : List.of(host, httpHost)) {
      if (!isValidHost(address)) {
        throw createError(
            "host '" + address + "' is not a DNS name or IP address that others can connect to");
      }
    }
    if (Math.min(port, httpPort) < 1 || Math.max(port, httpPort) > MAX_PORT || port == httpPort) {
      throw createError(
          "port "
              + port
              + " and http_port "
              + httpPort
              + " must differ and lie between 1 and "
              + MAX_PORT);
    }
    if (listenPort < 1 || listenPort > MAX_PORT || listenPort == httpPort) {
      throw createError(
          "listen_port "
              + listenPort
              + " must differ from http_port and lie between 1 and "
              + MAX_PORT);
    }
  }

  public PeerSettings(String name, String host, int port, String httpHost, int httpPort) {
    this(name, host, port, port, httpHost, httpPort);
  }

  public PeerSettings withListenPort(int otherPort) {
    return new PeerSettings(name, host, port, otherPort, httpHost, httpPort);
  }

  public static boolean isValidHost(String host) {
    return HOST_PATTERN.matcher(host).matches() && !host.equals("0.0.0.0") && !host.equals("::");
  }

  /** Decides by spelling, not by DNS, so that a URL's scheme is the same on every machine. */
  public static boolean isLoopback(String host) {
    return LOOPBACK_PATTERN.matcher(host).matches();
  }

  /** Returns the address to bind for {@code host}, which may belong to a NAT gateway. */
  public static String getListenHost(String host) {
    return isLoopback(host) ? host : "0.0.0.0";
  }

  public boolean usesHttps() {
    return !isLoopback(httpHost);
  }

  public String getUrl() {
    return (usesHttps() ? "https://" : "http://")
        + (httpHost.contains(":") ? "[" + httpHost + "]" : httpHost)
        + ":"
        + httpPort;
  }

  String formatProperties() {
    return "format_version=%s\nname=%s\nhost=%s\nport=%s\nhttp_host=%s\nhttp_port=%s\n"
            .formatted(FORMAT_VERSION, name, host, port, httpHost, httpPort)
        + (listenPort == port ? "" : "listen_port=" + listenPort + "\n");
  }

  static PeerSettings readFile(Path file) throws IOException {
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(file, StandardCharsets.ISO_8859_1)) {
      properties.load(reader);
      UnaryOperator<String> getValue = key -> properties.getProperty(key, "").strip();
      if (!getValue.apply("format_version").equals(FORMAT_VERSION)) {
        throw createError(
            "expected the line format_version="
                + FORMAT_VERSION
                + ", in ASCII without a byte order mark");
      }
      return new PeerSettings(
          getValue.apply("name"),
          getValue.apply("host"),
          Integer.parseInt(getValue.apply("port")),
          Integer.parseInt(
              getValue.apply(properties.containsKey("listen_port") ? "listen_port" : "port")),
          getValue.apply("http_host"),
          Integer.parseInt(getValue.apply("http_port")));
    } catch (NumberFormatException exception) {
      throw createError(file + ": listen_port, port and http_port must be integers");
    } catch (PeerQueryException | IllegalArgumentException exception) {
      throw createError(file + ": " + exception.getMessage());
    }
  }

  private static PeerQueryException createError(String message) {
    return new PeerQueryException(ErrorCode.INVALID_CONFIGURATION, message);
  }
}
