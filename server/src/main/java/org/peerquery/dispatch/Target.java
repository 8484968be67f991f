package org.peerquery.dispatch;

import org.jspecify.annotations.Nullable;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.wire.ByteReader;
import org.peerquery.wire.ByteWriter;

/** A subquery and the peer that evaluates it. */
record Target(String peer, EncodedSubquery subquery) {
  static Target readFrom(ByteReader reader) {
    return new Target(reader.readString(), new EncodedSubquery(reader.readBytes()));
  }

  void writeTo(ByteWriter writer) {
    writer.writeString(peer);
    writer.writeBytes(subquery.getBytes());
  }

  // The generated methods go through method handles, which are slow without the C2 compiler.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Target target
        && subquery.equals(target.subquery)
        && peer.equals(target.peer);
  }

  @Override
  public int hashCode() {
    return 31 * peer.hashCode() + subquery.hashCode();
  }
}
