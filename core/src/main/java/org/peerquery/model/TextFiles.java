package org.peerquery.model;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Reads the text files that users write. */
public final class TextFiles {
  private TextFiles() {}

  /** Reads a UTF-8 file, and names it in any error. */
  public static String readText(Path file) {
    try {
      return Files.readString(file);
    } catch (CharacterCodingException e) {
      throw createError(file + " is not valid UTF-8; save it with that encoding");
    } catch (NoSuchFileException e) {
      throw createError(file + " does not exist");
    } catch (IOException e) {
      throw createError("cannot read " + file + ": " + e);
    }
  }

  private static PeerQueryException createError(String message) {
    return new PeerQueryException(ErrorCode.INVALID_CONFIGURATION, message);
  }
}
