package org.peerquery.storage.bulk;

/** Reports a failed checksum in a file of derived data, which its owner then builds again. */
public final class DamagedFileException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  DamagedFileException(int byteOffset) {
    super("a mapped index or filter file differs from its checksum at byte " + byteOffset);
  }
}
