package org.peerquery.transport;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outbound connections that this process may open.
 *
 * @param gateways the only members that it connects to; if empty, it connects to all
 * @param proxy carries all its connections to other members
 */
public record Egress(List<String> gateways, @Nullable HttpProxy proxy) {
  public static final Egress DIRECT = new Egress(List.of(), null);

  public Egress {
    gateways = List.copyOf(gateways);
  }
}
