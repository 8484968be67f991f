package org.peerquery.registry.voter;

import static org.peerquery.wire.Messages.checkUnsigned;
import static org.peerquery.wire.Messages.parseMessage;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.RaftProto;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.state.RecordFile;
import org.peerquery.transport.Transport;
import org.peerquery.wire.Messages;

/** Copies the log file of another voter, in pages. */
record LogTransfer(Transport transport) {
  private static final long RANGE_TIMEOUT_MILLIS = 30_000;

  static byte[] answerRange(LogStore store, byte[] request) {
    long offset =
        checkUnsigned(parseMessage(RaftProto.LogRangeRequest.parser(), request).getOffset());
    try {
      LogStore.Range range = store.readRange(offset);
      return RaftProto.LogRange.newBuilder()
          .setFileId(range.fileId())
          .setFileLength(range.fileLength())
          .setContent(Messages.wrapBytes(range.bytes()))
          .build()
          .toByteArray();
    } catch (IOException e) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE, "cannot read the registry's log: " + e, e);
    }
  }

  LogImage copyLog(String source) {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    LogStore.Range firstRange = fetchRange(source, 0);
    content.writeBytes(firstRange.bytes());
    while (content.size() < firstRange.fileLength()) {
      LogStore.Range range = fetchRange(source, content.size());
      if (range.fileId() != firstRange.fileId() || range.bytes().length == 0) {
        throw StartRule.createWaitError(source + " compacted its log while it was copied");
      }
      content.writeBytes(range.bytes());
    }
    LogImage image =
        LogImage.replayFile(RecordFile.decodeFile(content.toByteArray(), "the log of " + source));
    if (image == null) {
      throw StartRule.createWaitError("the log of " + source + " is damaged");
    }
    return image;
  }

  private LogStore.Range fetchRange(String source, int offset) {
    byte[] request = RaftProto.LogRangeRequest.newBuilder().setOffset(offset).build().toByteArray();
    byte[] reply =
        Tasks.awaitResult(
            transport.sendRequest(
                source, Protocol.LOG_RANGE, request, Deadline.afterMillis(RANGE_TIMEOUT_MILLIS)));
    RaftProto.LogRange range = parseMessage(RaftProto.LogRange.parser(), reply);
    return new LogStore.Range(
        range.getFileId(), range.getFileLength(), range.getContent().toByteArray());
  }
}
