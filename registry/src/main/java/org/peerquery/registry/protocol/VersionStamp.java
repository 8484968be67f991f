package org.peerquery.registry.protocol;

import java.util.OptionalLong;
import org.peerquery.model.Versions;
import org.peerquery.proto.RegistryProto;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.wire.Messages;

/** The versions of one committed state, with the hashes that tell it from another history's. */
public record VersionStamp(Versions versions, OptionalLong versionHash, long manifestHash) {
  public static final VersionStamp NONE =
      new VersionStamp(new Versions(0, 0), OptionalLong.empty(), 0);

  public static VersionStamp fromState(RegistryState state) {
    return new VersionStamp(
        state.getVersions(), state.findVersionHash(state.getVersion()), state.getManifestHash());
  }

  public static VersionStamp fromStatus(NodeStatus status) {
    return new VersionStamp(status.getVersions(), status.versionHash(), status.manifestHash());
  }

  public static VersionStamp decodeStamp(byte[] payload) {
    return fromProto(Messages.parseMessage(RegistryProto.VersionStamp.parser(), payload));
  }

  public static VersionStamp fromProto(RegistryProto.VersionStamp stamp) {
    return new VersionStamp(
        new Versions(stamp.getVersion(), stamp.getDataVersion()),
        stamp.hasVersionHash() ? OptionalLong.of(stamp.getVersionHash()) : OptionalLong.empty(),
        stamp.getManifestHash());
  }

  public RegistryProto.VersionStamp toProto() {
    var stamp =
        RegistryProto.VersionStamp.newBuilder()
            .setVersion(versions.version())
            .setDataVersion(versions.dataVersion())
            .setManifestHash(manifestHash);
    versionHash.ifPresent(stamp::setVersionHash);
    return stamp.build();
  }
}
