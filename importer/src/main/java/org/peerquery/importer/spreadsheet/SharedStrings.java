package org.peerquery.importer.spreadsheet;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.poi.xssf.usermodel.XSSFRichTextString;
import org.peerquery.importer.xml.XmlElement;
import org.peerquery.importer.xml.XmlReader;

/**
 * The texts of a workbook, which its cells name by index. POI's table keeps them on the heap, and
 * this one in two mapped temporary files.
 */
final class SharedStrings {
  static final SharedStrings EMPTY = new SharedStrings(MemorySegment.NULL, MemorySegment.NULL);

  private static final ValueLayout.OfLong OFFSET =
      ValueLayout.JAVA_LONG.withOrder(ByteOrder.BIG_ENDIAN);

  private final MemorySegment texts;
  private final MemorySegment endOffsets;

  private SharedStrings(MemorySegment texts, MemorySegment endOffsets) {
    this.texts = texts;
    this.endOffsets = endOffsets;
  }

  /** The result is valid until {@code arena} is closed. */
  static SharedStrings readTable(XmlReader reader, Path temporaryDirectory, Arena arena)
      throws IOException {
    try (FileChannel textFile = openTemporaryFile(temporaryDirectory);
        FileChannel offsetFile = openTemporaryFile(temporaryDirectory)) {
      DataOutputStream texts = createOutput(textFile);
      DataOutputStream offsets = createOutput(offsetFile);
      long offset = 0;
      while (reader.nextChild()) {
        byte[] text = readRichText(reader.readElement()).getBytes(StandardCharsets.UTF_8);
        texts.write(text);
        offset += text.length;
        offsets.writeLong(offset);
      }
      texts.flush();
      offsets.flush();
      return new SharedStrings(
          textFile.map(FileChannel.MapMode.READ_ONLY, 0, textFile.size(), arena),
          offsetFile.map(FileChannel.MapMode.READ_ONLY, 0, offsetFile.size(), arena));
    }
  }

  /** Joins the runs of a text, without its phonetic guides. */
  static String readRichText(XmlElement element) {
    StringBuilder text = new StringBuilder(element.getChild("t").getOwnText());
    element.listChildren("r").forEach(run -> text.append(run.getChild("t").getOwnText()));
    // Excel escapes a control character as in _x000D_.
    return text.indexOf("_x") < 0
        ? text.toString()
        : new XSSFRichTextString(text.toString()).getString();
  }

  String getText(long index) {
    long start = index == 0 ? 0 : endOffsets.getAtIndex(OFFSET, index - 1);
    long end = endOffsets.getAtIndex(OFFSET, index);
    return new String(
        texts.asSlice(start, end - start).toArray(ValueLayout.JAVA_BYTE), StandardCharsets.UTF_8);
  }

  private static FileChannel openTemporaryFile(Path directory) throws IOException {
    return FileChannel.open(
        Files.createTempFile(directory, "texts", ".partial"), READ, WRITE, DELETE_ON_CLOSE);
  }

  private static DataOutputStream createOutput(FileChannel file) {
    return new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
  }
}
