package org.peerquery.registry.state;

import static org.peerquery.wire.Messages.checkUnsigned;
import static org.peerquery.wire.Messages.convertAll;

import java.util.Comparator;
import java.util.List;
import org.peerquery.model.Manifest;
import org.peerquery.model.Manifests;
import org.peerquery.model.MirrorSet;
import org.peerquery.proto.StateProto;

/**
 * The manifests that turn {@code baseDataVersion} into {@code dataVersion}. A manifest is never
 * deleted, so these are the ones revised since the base, however old that is.
 */
public record ManifestDelta(long baseDataVersion, long dataVersion, List<Manifest> manifests) {
  public static final ManifestDelta NONE = new ManifestDelta(0, 0, List.of());

  public ManifestDelta {
    manifests = List.copyOf(manifests);
  }

  static ManifestDelta createDelta(Manifests current, long baseDataVersion) {
    return new ManifestDelta(
        baseDataVersion,
        current.dataVersion(),
        current.byMember().values().stream()
            .filter(manifest -> manifest.revision() > baseDataVersion)
            .sorted(Comparator.comparing(Manifest::member))
            .toList());
  }

  public static ManifestDelta fromProto(StateProto.ManifestDelta delta) {
    return new ManifestDelta(
        delta.getBaseDataVersion(),
        delta.getDataVersion(),
        convertAll(delta.getManifestsList(), ManifestDelta::decodeManifest));
  }

  public StateProto.ManifestDelta toProto() {
    return StateProto.ManifestDelta.newBuilder()
        .setBaseDataVersion(baseDataVersion)
        .setDataVersion(dataVersion)
        .addAllManifests(convertAll(manifests, ManifestDelta::encodeManifest))
        .build();
  }

  public Manifests applyTo(Manifests base) {
    return dataVersion == base.dataVersion() ? base : base.replaceManifests(dataVersion, manifests);
  }

  public static StateProto.Manifest encodeManifest(Manifest manifest) {
    return StateProto.Manifest.newBuilder()
        .setMember(manifest.member())
        .setVersion(manifest.version())
        .setRevision(manifest.revision())
        .setRequestId(manifest.requestId())
        .setSnapshotId(manifest.snapshotId())
        .setExportedAtMillis(manifest.exportedAtMillis())
        .setByteCount(manifest.byteCount())
        .addAllAssignedMirrors(manifest.mirrors().assigned())
        .addAllHolders(manifest.mirrors().holders())
        .setTargetMirrorCount(manifest.mirrors().targetCount())
        .setIsSuspended(manifest.isSuspended())
        .addAllViewHashes(manifest.viewHashes())
        .setReplacedRequestId(manifest.replacedRequestId())
        .build();
  }

  public static Manifest decodeManifest(StateProto.Manifest manifest) {
    return new Manifest(
        manifest.getMember().intern(),
        manifest.getVersion(),
        manifest.getRevision(),
        manifest.getRequestId(),
        manifest.getSnapshotId(),
        manifest.getExportedAtMillis(),
        manifest.getByteCount(),
        new MirrorSet(
            convertAll(manifest.getAssignedMirrorsList(), String::intern),
            manifest.getHoldersList(),
            checkUnsigned(manifest.getTargetMirrorCount())),
        manifest.getIsSuspended(),
        manifest.getViewHashesList(),
        manifest.getReplacedRequestId());
  }
}
