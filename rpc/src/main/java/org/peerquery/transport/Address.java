package org.peerquery.transport;

import java.util.List;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/**
 * Where other members reach a member: at {@code host} and {@code port}, or else through {@code
 * gateways}.
 *
 * @param gateways the members that a member without an inbound port keeps a connection to
 */
public record Address(String host, int port, List<String> gateways) {
  public static final int MAX_GATEWAY_COUNT = 8;

  public Address {
    gateways = List.copyOf(gateways);
  }

  public Address(String host, int port) {
    this(host, port, List.of());
  }

  public static Address ofGateways(List<String> gateways) {
    return new Address("", 0, gateways);
  }

  public static PeerQueryException createGatewayError(String gateway) {
    return new PeerQueryException(
        ErrorCode.INVALID_REQUEST,
        "gateway '"
            + gateway
            + "' is not another member with an inbound port; see 'peerquery peer list'");
  }

  public boolean usesGateways() {
    return !gateways.isEmpty();
  }

  @Override
  public String toString() {
    return usesGateways()
        ? "gateway " + String.join(" or ", gateways)
        : (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
