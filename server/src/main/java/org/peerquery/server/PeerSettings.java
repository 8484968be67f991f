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
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.NameCheck;
import org.peerquery.model.PeerQueryException;
import org.peerquery.transport.Address;
import org.peerquery.transport.Egress;
import org.peerquery.transport.HttpProxy;

/**
 * The name and the addresses of one peer, as stored in {@code peer.properties}.
 *
 * @param address where other members reach the peer
 * @param listenPort the local port of the transport, which differs from that of {@code address}
 *     behind port forwarding; 0 with gateways
 * @param httpHost the DNS name or IP address under which clients reach the HTTP API
 * @param postgresPort the port of the PostgreSQL protocol on {@code httpHost}, or 0 for none
 * @param proxy carries all connections to other members
 */
public record PeerSettings(
    String name,
    Address address,
    int listenPort,
    String httpHost,
    int httpPort,
    int postgresPort,
    @Nullable HttpProxy proxy) {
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
    for (String host :
        address.usesGateways() ? List.of(httpHost) : List.of(address.host(), httpHost)) {
      if (!isValidHost(host)) {
        throw createError(
            "host '" + host + "' is not a DNS name or IP address that others can connect to");
      }
    }
    if (address.usesGateways()) {
      checkGateways(name, address.gateways());
      if (httpPort < 1 || httpPort > MAX_PORT) {
        throw createError("http_port " + httpPort + " must lie between 1 and " + MAX_PORT);
      }
    } else {
      checkPorts("port", address.port(), httpPort);
      checkPorts("listen_port", listenPort, httpPort);
    }
    if (postgresPort != 0) {
      checkPorts("postgres_port", postgresPort, httpPort);
    }
  }

  public PeerSettings(String name, String host, int port, String httpHost, int httpPort) {
    this(name, new Address(host, port), port, httpHost, httpPort, 0, null);
  }

  public PeerSettings withListenPort(int otherPort) {
    return new PeerSettings(name, address, otherPort, httpHost, httpPort, postgresPort, proxy);
  }

  public PeerSettings withPostgresPort(int otherPort) {
    return new PeerSettings(name, address, listenPort, httpHost, httpPort, otherPort, proxy);
  }

  public Egress getEgress() {
    return new Egress(address.gateways(), proxy);
  }

  /** Returns the address that the transport binds. With gateways, only the peer itself connects. */
  public String getTransportHost() {
    return address.usesGateways() ? LOOPBACK_HOST : getListenHost(address.host());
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
    return "format_version=%s\nname=%s\n".formatted(FORMAT_VERSION, name)
        + (address.usesGateways()
            ? "gateways=" + String.join(",", address.gateways()) + "\n"
            : "host=%s\nport=%s\n".formatted(address.host(), address.port()))
        + "http_host=%s\nhttp_port=%s\n".formatted(httpHost, httpPort)
        + (listenPort == address.port() ? "" : "listen_port=" + listenPort + "\n")
        + (postgresPort == 0 ? "" : "postgres_port=" + postgresPort + "\n")
        + (proxy == null ? "" : "proxy=" + proxy.url().toASCIIString() + "\n");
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
      String gateways = getValue.apply("gateways");
      Address address =
          gateways.isEmpty()
              ? new Address(getValue.apply("host"), Integer.parseInt(getValue.apply("port")))
              : Address.ofGateways(List.of(gateways.split("[,\\s]+")));
      String proxy = getValue.apply("proxy");
      return new PeerSettings(
          getValue.apply("name"),
          address,
          properties.containsKey("listen_port") && !address.usesGateways()
              ? Integer.parseInt(getValue.apply("listen_port"))
              : address.port(),
          getValue.apply("http_host"),
          Integer.parseInt(getValue.apply("http_port")),
          getValue.apply("postgres_port").isEmpty()
              ? 0
              : Integer.parseInt(getValue.apply("postgres_port")),
          proxy.isEmpty() ? null : HttpProxy.parseUrl(proxy));
    } catch (NumberFormatException exception) {
      throw createError(file + ": postgres_port, listen_port, port and http_port must be integers");
    } catch (PeerQueryException | IllegalArgumentException exception) {
      throw createError(file + ": " + exception.getMessage());
    }
  }

  private static void checkPorts(String key, int port, int httpPort) {
    if (Math.min(port, httpPort) < 1 || Math.max(port, httpPort) > MAX_PORT || port == httpPort) {
      throw createError(
          "%s %s and http_port %s must differ and lie between 1 and %s"
              .formatted(key, port, httpPort, MAX_PORT));
    }
  }

  private static void checkGateways(String name, List<String> gateways) {
    if (gateways.size() > Address.MAX_GATEWAY_COUNT
        || gateways.contains(name)
        || gateways.stream().distinct().filter(NameCheck.NAME_PATTERN.asMatchPredicate()).count()
            < gateways.size()) {
      throw createError(
          "gateways '%s' must be up to %s distinct names of other members, in lower case"
              .formatted(String.join(",", gateways), Address.MAX_GATEWAY_COUNT));
    }
  }

  private static PeerQueryException createError(String message) {
    return new PeerQueryException(ErrorCode.INVALID_CONFIGURATION, message);
  }
}
