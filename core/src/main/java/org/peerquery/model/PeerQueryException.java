package org.peerquery.model;

import org.jspecify.annotations.Nullable;

/** A failure with a stable code and a message that names the cause and the remedy. */
public final class PeerQueryException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final ErrorCode code;

  public PeerQueryException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public PeerQueryException(ErrorCode code, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.code = code;
  }

  public ErrorCode getCode() {
    return code;
  }
}
