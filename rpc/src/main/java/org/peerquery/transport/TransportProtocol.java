package org.peerquery.transport;

/** The transport's own message types. transport.proto defines their payloads. */
final class TransportProtocol {
  /** Asks a gateway for a ticket to a member. */
  static final MessageType TUNNEL = new MessageType(12, "tunnel", true);

  /** The stream that a member without an inbound port holds to each of its gateways. */
  static final MessageType ATTACH = new MessageType(13, "gateway_attach", true);

  /** Any process answers with its id. A slow one is waited for, since it is reachable. */
  static final MessageType IDENTIFY = new MessageType(14, "identify", false);

  /** Any member connects to the sender's published address, and reports who answers there. */
  static final MessageType PROBE = new MessageType(15, "address_probe", true);

  private TransportProtocol() {}
}
