package org.peerquery.coordinate;

import java.util.HexFormat;

/**
 * A request with its decoded body.
 *
 * @param id the random identifier that the response and the logs of both peers show
 */
record QueryCall(long id, QueryRequest request, QueryBody body) {
  String formatId() {
    return HexFormat.of().toHexDigits(id);
  }
}
