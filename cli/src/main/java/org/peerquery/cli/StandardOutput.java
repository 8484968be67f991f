package org.peerquery.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The process's standard output. Unlike {@code System.out}, it keeps the cause of a failed write.
 */
final class StandardOutput extends OutputStream {
  private final OutputStream stream = new FileOutputStream(FileDescriptor.out);
  private @Nullable IOException failure;

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    try {
      stream.write(bytes, offset, length);
    } catch (IOException exception) {
      failure = exception;
    }
  }

  /** A reader that closes its pipe early, such as {@code head}, causes no failure. */
  Optional<IOException> findFailure() {
    return Optional.ofNullable(failure).filter(cause -> !"Broken pipe".equals(cause.getMessage()));
  }
}
