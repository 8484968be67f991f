package org.peerquery.registry.protocol;

import org.peerquery.wire.ByteReader;

/**
 * How far one member is. A member without a replica reports only its {@code directoryVersion}.
 *
 * @param version the version that its replica has applied
 * @param canConfirm whether the replica has applied all that it had applied before any restart
 * @param hasLeader whether the replica hears from a leader, and so learns of changes
 * @param configuration the last configuration that the replica applied
 */
public record NodeStatus(
    long directoryVersion,
    long version,
    boolean canConfirm,
    boolean hasLeader,
    int term,
    Configuration configuration) {
  public static NodeStatus createWithoutReplica(long directoryVersion) {
    return new NodeStatus(directoryVersion, 0, false, false, 0, Configuration.UNKNOWN);
  }

  public static NodeStatus decodeStatus(byte[] payload) {
    ByteReader reader = new ByteReader(payload);
    return new NodeStatus(
        reader.readVarint(),
        reader.readVarint(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readIndex(Integer.MAX_VALUE),
        Configuration.readFrom(reader));
  }

  public NodeStatus replaceDirectoryVersion(long otherVersion) {
    return new NodeStatus(otherVersion, version, canConfirm, hasLeader, term, configuration);
  }

  public byte[] encodeStatus() {
    return Protocol.encodeBytes(
        writer -> {
          writer.writeVarint(directoryVersion);
          writer.writeVarint(version);
          writer.writeBoolean(canConfirm);
          writer.writeBoolean(hasLeader);
          writer.writeVarint(term);
          configuration.writeTo(writer);
        });
  }
}
