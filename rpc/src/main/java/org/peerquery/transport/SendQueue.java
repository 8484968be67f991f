package org.peerquery.transport;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The frames that wait for one connection's socket. Confined to the event loop.
 *
 * <p>Frames leave in the order of their arrival, a large one in fragments. Between two fragments, a
 * {@link Frame#mayInterrupt much smaller} frame overtakes it, unless both are in one {@link
 * Frame#getLane lane}.
 */
final class SendQueue {
  /** A shorter payload fits three packets in any case. */
  static final int MIN_COMPRESSED_BYTES = 4 << 10;

  private static final class Entry {
    final Frame frame;
    final long sequenceNumber;
    boolean compresses;
    int sentLength;
    @Nullable Entry nextInLane;

    Entry(Frame frame, long sequenceNumber, boolean compresses) {
      this.frame = frame;
      this.sequenceNumber = sequenceNumber;
      this.compresses = compresses;
    }
  }

  private final TlsBuffers buffers;
  private final FragmentCodec codec;

  /** The first frame of each lane, unless it has started, by sequence number. */
  private final TreeMap<Long, Entry> readyEntries = new TreeMap<>();

  private final Map<Long, Entry> lastEntriesByLane = new HashMap<>();

  /** The unfinished frames. Each has interrupted the one below it. */
  private final ArrayDeque<Entry> startedEntries = new ArrayDeque<>(2);

  private long nextSequenceNumber;
  private long queuedBytes;
  private int position;

  SendQueue(TlsBuffers buffers, FragmentCodec codec) {
    this.buffers = buffers;
    this.codec = codec;
  }

  /** Returns the bytes that wait, before compression. */
  long getQueuedBytes() {
    return queuedBytes;
  }

  void addFrame(Frame frame, boolean mayCompress) {
    Entry entry =
        new Entry(
            frame,
            nextSequenceNumber++,
            mayCompress && frame.payload().length >= MIN_COMPRESSED_BYTES);
    Entry previous = lastEntriesByLane.put(frame.getLane(), entry);
    if (previous == null) {
      readyEntries.put(entry.sequenceNumber, entry);
    } else {
      previous.nextInLane = entry;
    }
    queuedBytes += frame.getSize();
  }

  void clear() {
    readyEntries.clear();
    lastEntriesByLane.clear();
    startedEntries.clear();
    queuedBytes = 0;
  }

  /** Moves at most one full fragment to the native plaintext buffer, and returns the length. */
  int fillBuffer() {
    position = 0;
    while (queuedBytes > 0
        && position + 2 * Frame.HEADER_BYTES + Frame.FRAGMENT_BYTES <= TlsBuffers.TRANSFER_BYTES) {
      Entry next = pollReadyEntry();
      if (next != null) {
        boolean isFragmented =
            next.compresses || next.frame.payload().length > Frame.FRAGMENT_BYTES;
        writeHeader(next.frame.createHeader(isFragmented));
        if (!isFragmented) {
          writeBytes(next.frame.payload(), 0, next.frame.payload().length);
          queuedBytes -= next.frame.payload().length;
          finishEntry(next);
          continue;
        }
        startedEntries.push(next);
      }
      if (writeFragment(startedEntries.element()) == Frame.FRAGMENT_BYTES) {
        break;
      }
    }
    return position;
  }

  private @Nullable Entry pollReadyEntry() {
    Entry started = startedEntries.peek();
    for (Iterator<Entry> entries = readyEntries.values().iterator(); entries.hasNext(); ) {
      Entry entry = entries.next();
      if (started == null
          || Frame.mayInterrupt(entry.frame.payload().length, started.frame.payload().length)) {
        entries.remove();
        return entry;
      }
    }
    return null;
  }

  /** Returns the number of the payload's bytes that it has taken. */
  private int writeFragment(Entry entry) {
    byte[] payload = entry.frame.payload();
    int length = Math.min(Frame.FRAGMENT_BYTES, payload.length - entry.sentLength);
    int deflatedLength =
        entry.compresses ? codec.deflateFragment(payload, entry.sentLength, length) : 0;
    // After one incompressible fragment, as of a Bloom filter, the rest is not tried.
    entry.compresses = deflatedLength > 0;
    if (entry.compresses) {
      writeHeader(new Frame.Header(Frame.Kind.DEFLATED_FRAGMENT, 0, 0, 0, deflatedLength, false));
      writeBytes(codec.getDeflatedBytes(), 0, deflatedLength);
    } else {
      writeHeader(new Frame.Header(Frame.Kind.FRAGMENT, 0, 0, 0, length, false));
      writeBytes(payload, entry.sentLength, length);
    }
    entry.sentLength += length;
    queuedBytes -= length;
    if (entry.sentLength == payload.length) {
      finishEntry(startedEntries.pop());
    }
    return length;
  }

  private void finishEntry(Entry entry) {
    queuedBytes -= Frame.HEADER_BYTES;
    if (entry.nextInLane == null) {
      lastEntriesByLane.remove(entry.frame.getLane());
    } else {
      readyEntries.put(entry.nextInLane.sequenceNumber, entry.nextInLane);
    }
  }

  private void writeHeader(Frame.Header header) {
    writeBytes(header.encodeHeader(), 0, Frame.HEADER_BYTES);
  }

  private void writeBytes(byte[] bytes, int offset, int length) {
    buffers.writePlaintext(position, bytes, offset, length);
    position += length;
  }
}
