package org.peerquery.transport;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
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

  private static final Frame ABORT = new Frame(Frame.Kind.ABORT, 0, 0, 0, Frame.NO_PAYLOAD);

  /** The payloads that all queues of this process hold. */
  private static final AtomicLong TOTAL_BYTES = new AtomicLong();

  private static final class Entry {
    Frame frame;
    final int payloadLength;
    final long sequenceNumber;
    boolean compresses;
    boolean isAborted;
    int sentLength;
    @Nullable Entry nextInLane;

    Entry(Frame frame, long sequenceNumber, boolean compresses) {
      this.frame = frame;
      this.payloadLength = frame.payload().length;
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
  private long heldBytes;
  private int position;

  SendQueue(TlsBuffers buffers, FragmentCodec codec) {
    this.buffers = buffers;
    this.codec = codec;
  }

  /** Returns the bytes that wait, before compression. */
  long getQueuedBytes() {
    return queuedBytes;
  }

  static long getTotalBytes() {
    return TOTAL_BYTES.get();
  }

  boolean hasLane(long lane) {
    return lastEntriesByLane.containsKey(lane);
  }

  /**
   * Drops the frames of {@code lane}.
   *
   * @param mayAbort whether the other end reads {@code ABORT}. If not, a started frame is finished.
   */
  void discardLane(long lane, boolean mayAbort) {
    if (lastEntriesByLane.remove(lane) == null) {
      return;
    }
    Entry first =
        Stream.concat(startedEntries.stream(), readyEntries.values().stream())
            .filter(entry -> !entry.isAborted && entry.frame.getLane() == lane)
            .findFirst()
            .orElseThrow();
    boolean isStarted = readyEntries.remove(first.sequenceNumber) == null;
    for (Entry entry = isStarted ? first.nextInLane : first;
        entry != null;
        entry = entry.nextInLane) {
      queuedBytes -= entry.frame.getSize();
      addHeldBytes(-entry.payloadLength);
    }
    first.nextInLane = null;
    if (isStarted && mayAbort) {
      queuedBytes -= first.payloadLength - first.sentLength;
      addHeldBytes(-first.payloadLength);
      first.isAborted = true;
      first.frame = ABORT;
    } else if (isStarted) {
      lastEntriesByLane.put(lane, first);
    }
  }

  private void addHeldBytes(long byteCount) {
    heldBytes += byteCount;
    TOTAL_BYTES.addAndGet(byteCount);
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
    addHeldBytes(entry.payloadLength);
  }

  void clear() {
    readyEntries.clear();
    lastEntriesByLane.clear();
    startedEntries.clear();
    queuedBytes = 0;
    addHeldBytes(-heldBytes);
  }

  /** Moves at most one full fragment to the native plaintext buffer, and returns the length. */
  int fillBuffer() {
    position = 0;
    while (queuedBytes > 0
        && position + 2 * Frame.HEADER_BYTES + Frame.FRAGMENT_BYTES <= TlsBuffers.TRANSFER_BYTES) {
      Entry started = startedEntries.peek();
      if (started != null && started.isAborted) {
        writeHeader(startedEntries.pop().frame.createHeader(false));
        queuedBytes -= Frame.HEADER_BYTES;
        continue;
      }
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
    addHeldBytes(-entry.payloadLength);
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
