package org.peerquery.registry;

import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Layout;
import org.peerquery.model.Manifest;
import org.peerquery.model.NetworkView;
import org.peerquery.model.Table;
import org.peerquery.proto.ServiceProto;
import org.peerquery.transport.MessageType;
import org.peerquery.wire.Messages;
import org.peerquery.wire.PackedValues;

/**
 * Asks a member whether it still publishes what a view says, which it knows without the voters.
 *
 * @param manifestVersion 0 if the view has no manifest of the member
 * @param snapshotRequestId the publish of its snapshot, or 0 if it is live
 * @param codeRowChecksum covers the rows that its layout holds, and that no subquery would read
 */
public record PublicationCheck(long manifestVersion, long snapshotRequestId, int codeRowChecksum) {
  /** The reply is empty. A member that publishes something else fails the request. */
  public static final MessageType TYPE = new MessageType(49, "check_publication", true);

  public static PublicationCheck fromView(NetworkView view, String member) {
    Manifest snapshot = view.manifests().findSnapshotManifest(member);
    return new PublicationCheck(
        view.manifests().getManifestVersion(member),
        snapshot == null ? 0 : snapshot.requestId(),
        computeChecksum(view.graph().getLayout(member)));
  }

  public static PublicationCheck decodeCheck(byte[] payload) {
    var check = Messages.parseMessage(ServiceProto.PublicationCheck.parser(), payload);
    return new PublicationCheck(
        check.getManifestVersion(), check.getSnapshotRequestId(), check.getCodeRowChecksum());
  }

  public byte[] encodeCheck() {
    return ServiceProto.PublicationCheck.newBuilder()
        .setManifestVersion(manifestVersion)
        .setSnapshotRequestId(snapshotRequestId)
        .setCodeRowChecksum(codeRowChecksum)
        .build()
        .toByteArray();
  }

  /** {@code liveLayout} is null if the member's database cannot be read. */
  public boolean matchesCodeRows(@Nullable Layout liveLayout) {
    return liveLayout != null && computeChecksum(liveLayout) == codeRowChecksum;
  }

  private static int computeChecksum(Layout layout) {
    List<Table> codeTables = layout.tables().stream().filter(Table::isCodeTable).toList();
    CRC32C checksum = new CRC32C();
    for (Table table : codeTables) {
      checksum.update(
          PackedValues.packRows(Objects.requireNonNull(table.codeRows())).asReadOnlyByteBuffer());
    }
    return (int) checksum.getValue();
  }
}
