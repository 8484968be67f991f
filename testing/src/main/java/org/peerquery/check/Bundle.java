package org.peerquery.check;

import java.util.List;

/**
 * One of the two rows of a peer's second table. The peer's letters refer to it by a shared code,
 * which the writer exchanges with the other row's. No query selects that code, so the verifier
 * keeps the first one.
 */
record Bundle(String peer, int index) {
  static final List<String> COLUMNS = List.of("code", "label");

  static List<Bundle> listBundles(String peer) {
    return List.of(new Bundle(peer, 0), new Bundle(peer, 1));
  }

  long getCode() {
    return 2L * CheckNetwork.parsePeerIndex(peer) + index;
  }

  String getLabel() {
    return "bundle " + index + " of " + peer;
  }

  Object getCell(String column) {
    return column.equals("code") ? getCode() : getLabel();
  }
}
