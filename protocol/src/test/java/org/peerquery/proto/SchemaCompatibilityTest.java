package org.peerquery.proto;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Compares the schemas with fields.txt, which has one line for each field and enum value: its
 * parent, number, name and type. See docs/wire-format.md.
 */
final class SchemaCompatibilityTest {
  private static final Path SCHEMA_DIRECTORY = Path.of("protocol/src/main/proto/peerquery");
  private static final Path COMMITTED_FILE = Path.of("protocol/fields.txt");
  private static final Path UPDATED_FILE = Path.of("protocol/target/fields.txt");
  private static final Pattern OUTER_CLASS = Pattern.compile("java_outer_classname = \"(\\w+)\"");

  private final Set<String> currentLines = new TreeSet<>();
  private final Map<String, IntPredicate> reservedNumbers = new HashMap<>();

  @Test
  void schemasOnlyGainFields() throws Exception {
    try (Stream<Path> files = Files.list(SCHEMA_DIRECTORY)) {
      for (Path file : files.toList()) {
        FileDescriptor descriptor = loadDescriptor(file);
        descriptor.getMessageTypes().forEach(this::addMessage);
        descriptor.getEnumTypes().forEach(this::addEnum);
      }
    }
    List<String> committedLines = Files.readAllLines(COMMITTED_FILE);
    assertThat(committedLines.stream().filter(line -> !isPresentOrReserved(line)))
        .as("fields that other releases use; restore each one, or reserve its number")
        .isEmpty();

    currentLines.addAll(committedLines);
    Files.write(UPDATED_FILE, currentLines);
    committedLines.forEach(currentLines::remove);
    assertThat(currentLines)
        .as("new fields; run: cp %s %s", UPDATED_FILE, COMMITTED_FILE)
        .isEmpty();
  }

  private static FileDescriptor loadDescriptor(Path file)
      throws IOException, ReflectiveOperationException {
    String className =
        OUTER_CLASS.matcher(Files.readString(file)).results().findFirst().orElseThrow().group(1);
    return (FileDescriptor)
        Class.forName("org.peerquery.proto." + className).getMethod("getDescriptor").invoke(null);
  }

  private boolean isPresentOrReserved(String line) {
    String[] words = line.split(" ", -1);
    return currentLines.contains(line)
        || reservedNumbers.getOrDefault(words[0], _ -> false).test(Integer.parseInt(words[1]));
  }

  private void addMessage(Descriptor message) {
    reservedNumbers.put(message.getFullName(), message::isReservedNumber);
    for (FieldDescriptor field : message.getFields()) {
      addLine(message.getFullName(), field.getNumber(), field.getName() + " " + formatType(field));
    }
    message.getNestedTypes().forEach(this::addMessage);
    message.getEnumTypes().forEach(this::addEnum);
  }

  private void addEnum(EnumDescriptor type) {
    reservedNumbers.put(type.getFullName(), type::isReservedNumber);
    type.getValues()
        .forEach(value -> addLine(type.getFullName(), value.getNumber(), value.getName()));
  }

  private void addLine(String parent, int number, String description) {
    currentLines.add(parent + " " + number + " " + description);
  }

  private static String formatType(FieldDescriptor field) {
    String type =
        switch (field.getType()) {
          case MESSAGE -> field.getMessageType().getFullName();
          case ENUM -> field.getEnumType().getFullName();
          default -> field.getType().name().toLowerCase(Locale.ROOT);
        };
    OneofDescriptor oneof = field.getRealContainingOneof();
    if (oneof != null) {
      return type + " oneof " + oneof.getName();
    }
    return type + (field.isRepeated() ? " repeated" : field.hasPresence() ? " optional" : "");
  }
}
