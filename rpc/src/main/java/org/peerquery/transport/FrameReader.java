package org.peerquery.transport;

import java.io.ByteArrayOutputStream;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Assembles the frames that a {@link SendQueue} wrote. Confined to the event loop. */
final class FrameReader {
  /** The connection that the frames arrive on. */
  interface Listener {
    boolean isOpen();

    /**
     * Returns whether to read the payload. If not, it closes or later calls {@link #resumeReading}.
     */
    boolean admitFrame(Frame.Header header);

    /** Called when the bytes received so far end within a frame. */
    void handlePartialFrame();

    void handleFrame(Frame frame);
  }

  /** A fragmented frame whose payload is still arriving. */
  private static final class PartialFrame {
    final Frame frame;
    final @Nullable PartialFrame interrupted;
    int length;

    PartialFrame(Frame frame, @Nullable PartialFrame interrupted) {
      this.frame = frame;
      this.interrupted = interrupted;
    }
  }

  private final Listener listener;
  private final FragmentCodec codec;
  private final byte[] headerBytes = new byte[Frame.HEADER_BYTES];
  private Frame.@Nullable Header header;
  private byte @Nullable [] payload;
  private @Nullable PartialFrame partial;

  /** The bytes read of the header, or of the payload once the header is complete. */
  private int readLength;

  /** The bytes that arrived after a header that was not admitted. */
  private @Nullable ByteArrayOutputStream deferredBytes;

  FrameReader(Listener listener, FragmentCodec codec) {
    this.listener = listener;
    this.codec = codec;
  }

  /** Returns the size of the payloads of the fragmented frames that have begun and not ended. */
  int countPartialBytes() {
    int byteCount = 0;
    for (PartialFrame each = partial; each != null; each = each.interrupted) {
      byteCount += each.frame.payload().length;
    }
    return byteCount;
  }

  /** Offers the header that was not admitted again, and reads the bytes that followed it. */
  void resumeReading() {
    byte[] bytes = Objects.requireNonNull(deferredBytes).toByteArray();
    deferredBytes = null;
    readBytes(bytes, bytes.length);
  }

  void readBytes(byte[] bytes, int length) {
    int position = 0;
    while (listener.isOpen() && deferredBytes == null && (header != null || position < length)) {
      if (header == null) {
        position += fillBytes(headerBytes, bytes, position, length);
        if (readLength < headerBytes.length) {
          break;
        }
        readLength = 0;
        header = Frame.decodeHeader(headerBytes);
      }
      if (payload == null) {
        if (!admitHeader(header)) {
          deferredBytes = new ByteArrayOutputStream();
          break;
        }
        payload = new byte[header.payloadLength()];
      }
      if (!header.isFragmented()) {
        position += fillBytes(payload, bytes, position, length);
        if (readLength < payload.length) {
          break;
        }
      }
      Frame frame =
          new Frame(
              header.kind(),
              header.typeCode(),
              header.requestId(),
              header.timeoutMillis(),
              payload);
      boolean isFragmented = header.isFragmented();
      readLength = 0;
      header = null;
      payload = null;
      if (isFragmented) {
        partial = new PartialFrame(frame, partial);
      } else if (partial != null && frame.kind().isFragment()) {
        appendFragment(partial, frame);
      } else {
        if (partial != null && frame.kind() == Frame.Kind.ABORT) {
          partial = partial.interrupted;
        }
        listener.handleFrame(frame);
      }
    }
    if (deferredBytes != null) {
      deferredBytes.write(bytes, position, length - position);
    } else if ((payload != null || partial != null) && listener.isOpen()) {
      listener.handlePartialFrame();
    }
  }

  private boolean admitHeader(Frame.Header next) {
    if (next.kind().isFragment()) {
      if (partial == null || next.isFragmented() || next.payloadLength() > Frame.FRAGMENT_BYTES) {
        throw Frame.createError("a fragment continues no frame, or is too long");
      }
      return true;
    }
    if (partial != null
        && !Frame.mayInterrupt(next.payloadLength(), partial.frame.payload().length)) {
      throw Frame.createError("a frame is too long to interrupt the one before it");
    }
    return listener.admitFrame(next);
  }

  private void appendFragment(PartialFrame continued, Frame fragment) {
    byte[] destination = continued.frame.payload();
    byte[] source = fragment.payload();
    if (fragment.kind() == Frame.Kind.DEFLATED_FRAGMENT) {
      continued.length += codec.inflateFragment(source, destination, continued.length);
    } else if (source.length <= destination.length - continued.length) {
      System.arraycopy(source, 0, destination, continued.length, source.length);
      continued.length += source.length;
    } else {
      throw Frame.createError("a fragment exceeds its frame");
    }
    if (continued.length == destination.length) {
      partial = continued.interrupted;
      listener.handleFrame(continued.frame);
    }
  }

  /** Continues to fill {@code destination}, and returns the number of bytes copied. */
  private int fillBytes(byte[] destination, byte[] source, int position, int limit) {
    int length = Math.min(limit - position, destination.length - readLength);
    System.arraycopy(source, position, destination, readLength, length);
    readLength += length;
    return length;
  }
}
