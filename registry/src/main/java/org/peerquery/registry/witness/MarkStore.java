package org.peerquery.registry.witness;

import static org.peerquery.wire.Messages.parseMessage;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Versions;
import org.peerquery.proto.WitnessProto;
import org.peerquery.registry.RoleTargets;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.state.Directory;
import org.peerquery.registry.state.DurableFiles;
import org.peerquery.registry.state.RecordFile;
import org.peerquery.transport.Message;

/** The marks that this member holds for voters, in one file each. Thread-safe. */
public final class MarkStore implements AutoCloseable {
  private static final int MAX_REQUEST_BYTES = 1 << 16;
  private static final int MAX_QUEUED_REQUEST_COUNT = 64;

  private final Path markDirectory;
  private final Supplier<Directory> directories;
  private final Supplier<Versions> seenVersions;
  private final Map<String, Object> locksByVoter = new ConcurrentHashMap<>();

  // All voters flush the same entry at once, and their syncs overlap.
  private final ExecutorService storePool =
      Tasks.createPool("registry-marks", RoleTargets.VOTER_COUNT, MAX_QUEUED_REQUEST_COUNT);

  /**
   * Creates a store whose {@code seenVersions} gives the highest versions that this process knows.
   */
  public MarkStore(
      Path stateDirectory, Supplier<Directory> directories, Supplier<Versions> seenVersions) {
    markDirectory = resolveMarkDirectory(stateDirectory);
    this.directories = directories;
    this.seenVersions = seenVersions;
  }

  /** Stores the sender's mark durably if it covers the held one, and replies with the result. */
  public CompletableFuture<byte[]> handleRequest(Message request) {
    if (request.payload().length > MAX_REQUEST_BYTES) {
      throw new PeerQueryException(
          ErrorCode.TOO_LARGE, "a mark is limited to " + MAX_REQUEST_BYTES + " bytes");
    }
    return Tasks.submitTask(
        storePool,
        () -> {
          try {
            synchronized (locksByVoter.computeIfAbsent(request.sender(), _ -> new Object())) {
              return answerRequest(request).toByteArray();
            }
          } catch (IOException e) {
            throw new PeerQueryException(
                ErrorCode.UNAVAILABLE, "cannot access " + markDirectory + ": " + e, e);
          }
        });
  }

  /** Returns the reply to a fence request, which lists the marks in {@code stateDirectory}. */
  public static byte[] encodeFenceReply(Path stateDirectory) throws IOException {
    var reply = WitnessProto.FenceReply.newBuilder();
    Path markDirectory = resolveMarkDirectory(stateDirectory);
    if (Files.isDirectory(markDirectory)) {
      try (DirectoryStream<Path> files =
          Files.newDirectoryStream(markDirectory, file -> !file.toString().endsWith(".tmp"))) {
        for (Path file : files) {
          for (byte[] record : RecordFile.readRecords(file)) {
            reply
                .addMarksBuilder()
                .setVoter(file.getFileName().toString())
                .setMark(
                    parseMessage(WitnessProto.StoredMark.parser(), record).getMark().getMark());
          }
        }
      }
    }
    return reply.build().toByteArray();
  }

  @Override
  public void close() {
    storePool.close();
  }

  private static Path resolveMarkDirectory(Path stateDirectory) {
    return DurableFiles.resolveRegistryDirectory(stateDirectory).resolve("marks");
  }

  private WitnessProto.MarkReply answerRequest(Message message) throws IOException {
    var request = parseMessage(WitnessProto.MarkRequest.parser(), message.payload());
    Directory directory = directories.get();
    var reply =
        WitnessProto.MarkReply.newBuilder()
            .setSeenVersion(Math.max(seenVersions.get().version(), directory.version()))
            .setSeenDataVersion(seenVersions.get().dataVersion())
            .setIsFenced(
                directory.version() > request.getDirectoryVersion()
                    && !directory.hasVoter(message.sender()));
    Path file = markDirectory.resolve(message.sender());
    for (byte[] record : RecordFile.readRecords(file)) {
      var stored = parseMessage(WitnessProto.StoredMark.parser(), record);
      // A voter with a new key cannot verify its earlier marks, and starts without witnesses.
      if (stored.getFingerprint().equals(message.senderFingerprint())) {
        reply.setMark(stored.getMark());
      }
    }
    if (request.hasMark()
        && !reply.getIsFenced()
        && Mark.decodeMark(request.getMark().getMark())
            .covers(reply.hasMark() ? Mark.decodeMark(reply.getMark().getMark()) : Mark.NONE)) {
      var stored =
          WitnessProto.StoredMark.newBuilder()
              .setFingerprint(message.senderFingerprint())
              .setMark(request.getMark());
      DurableFiles.replaceFile(file, RecordFile.encodeFile(List.of(stored.build().toByteArray())));
      reply.setMark(request.getMark());
    }
    return reply.build();
  }
}
