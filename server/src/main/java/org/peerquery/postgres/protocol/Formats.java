package org.peerquery.postgres.protocol;

import java.util.ArrayList;
import java.util.List;

/** The format codes of a Bind message: none for text, one for all values, or one for each. */
public record Formats(List<Boolean> binaryFlags) {
  public static final Formats TEXT = new Formats(List.of());

  public static Formats readFormats(FrontendMessage message) {
    List<Boolean> binaryFlags = new ArrayList<>();
    for (int remaining = message.readShort(); remaining > 0; remaining--) {
      binaryFlags.add(message.readShort() == 1);
    }
    return new Formats(binaryFlags);
  }

  public void checkValueCount(int valueCount) {
    if (binaryFlags.size() > 1 && binaryFlags.size() != valueCount) {
      throw SqlState.PROTOCOL_VIOLATION.createError(
          "Bind has " + binaryFlags.size() + " format codes for " + valueCount + " values");
    }
  }

  public boolean isBinary(int index) {
    return !binaryFlags.isEmpty() && binaryFlags.get(binaryFlags.size() == 1 ? 0 : index);
  }
}
