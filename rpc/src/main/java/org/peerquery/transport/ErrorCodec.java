package org.peerquery.transport;

import java.util.Arrays;
import org.peerquery.model.ErrorCode;
import org.peerquery.proto.TransportProto;

/** Converts errors to and from transport.proto. */
public final class ErrorCodec {
  private ErrorCodec() {}

  public static TransportProto.Error encodeError(ErrorCode code, String message) {
    return TransportProto.Error.newBuilder().setCode(code.name()).setMessage(message).build();
  }

  /** Returns {@link ErrorCode#INTERNAL_ERROR} for a code of a newer release. */
  public static ErrorCode decodeCode(TransportProto.Error error) {
    return Arrays.stream(ErrorCode.values())
        .filter(code -> code.name().equals(error.getCode()))
        .findAny()
        .orElse(ErrorCode.INTERNAL_ERROR);
  }
}
