package org.peerquery.importer.xml;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Values;

/**
 * An element in memory. Names have no namespace prefix.
 *
 * @param content the child elements and the strings between them, in document order
 */
public record XmlElement(String name, Map<String, String> attributes, List<Object> content) {
  /** Stands for an absent element. */
  public static final XmlElement EMPTY = new XmlElement("", Map.of(), List.of());

  /** The elements of EAD and TEI that hold whole words, in lower case. */
  private static final Set<String> PHRASE_NAMES =
      Set.of(
          "title",
          "unitdate",
          "date",
          "unitid",
          "persname",
          "corpname",
          "famname",
          "geogname",
          "name",
          "orgname",
          "placename",
          "subject",
          "genreform",
          "occupation",
          "function",
          "language",
          "extent",
          "dimensions",
          "physfacet",
          "p",
          "item");

  private static final char FIRST_EAST_ASIAN_CHARACTER = 0x2E80;

  /** The endings that can follow the markup of a name or a number. */
  private static final Pattern WORD_ENDING =
      Pattern.compile("(?:e?[nrs]|ens|e|st|nd|rd|th)(?!\\p{L})");

  /** Returns the value of the first of {@code names} that has one, or an empty string. */
  public String getAttribute(String... names) {
    for (String attribute : names) {
      String value = attributes.get(attribute);
      if (value != null && !value.isBlank()) {
        return normalizeSpace(value);
      }
    }
    return "";
  }

  public List<XmlElement> listChildren() {
    List<XmlElement> children = new ArrayList<>();
    for (Object node : content) {
      if (node instanceof XmlElement child) {
        children.add(child);
      }
    }
    return children;
  }

  public List<XmlElement> listChildren(String childName) {
    List<XmlElement> children = new ArrayList<>();
    for (Object node : content) {
      if (node instanceof XmlElement child && child.name.equals(childName)) {
        children.add(child);
      }
    }
    return children;
  }

  /** Returns the first such child, or {@link #EMPTY}. */
  public XmlElement getChild(String childName) {
    for (Object node : content) {
      if (node instanceof XmlElement child && child.name.equals(childName)) {
        return child;
      }
    }
    return EMPTY;
  }

  /** Lists the outermost descendants that have one of {@code names}. */
  public List<XmlElement> listDescendants(Set<String> names) {
    List<XmlElement> found = new ArrayList<>();
    collectDescendants(names, found);
    return found;
  }

  private void collectDescendants(Set<String> names, List<XmlElement> found) {
    for (Object node : content) {
      if (node instanceof XmlElement child) {
        if (names.contains(child.name)) {
          found.add(child);
        } else {
          child.collectDescendants(names, found);
        }
      }
    }
  }

  public XmlElement removeChildren(String childName) {
    List<Object> remaining = new ArrayList<>(content);
    remaining.removeIf(node -> node instanceof XmlElement child && child.name.equals(childName));
    return new XmlElement(name, attributes, remaining);
  }

  /** Returns the strings directly in this element, unchanged. */
  public String getOwnText() {
    if (content.size() == 1 && content.getFirst() instanceof String text) {
      return text;
    }
    StringBuilder text = new StringBuilder();
    for (Object node : content) {
      if (node instanceof String string) {
        text.append(string);
      }
    }
    return text.toString();
  }

  /** Returns the text of this element and its descendants, in NFC and with single spaces. */
  public String getText() {
    StringBuilder text = new StringBuilder();
    appendText(text, null);
    return normalizeSpace(text);
  }

  /** Like {@link #getText}, with a space where a name, a title or a date touches another word. */
  public String getSeparatedText() {
    StringBuilder text = new StringBuilder();
    List<Integer> boundaries = new ArrayList<>();
    appendText(text, boundaries);
    for (int index : boundaries.reversed()) {
      if (index > 0
          && index < text.length()
          && isSpacedLetter(text.charAt(index - 1))
          && isSpacedLetter(text.charAt(index))
          && !WORD_ENDING.matcher(text).region(index, text.length()).lookingAt()) {
        text.insert(index, ' ');
      }
    }
    return normalizeSpace(text);
  }

  /** East Asian scripts have no spaces between words. */
  private static boolean isSpacedLetter(char character) {
    return Character.isLetterOrDigit(character) && character < FIRST_EAST_ASIAN_CHARACTER;
  }

  /**
   * Markup within text can lie within a word. Other elements, and empty ones, separate words.
   * {@code boundaries} receives the start and end index of each element that holds whole words.
   */
  private void appendText(StringBuilder text, @Nullable List<Integer> boundaries) {
    boolean hasText = false;
    for (Object node : content) {
      hasText |= node instanceof String string && !string.isBlank();
    }
    for (Object node : content) {
      if (node instanceof XmlElement child) {
        String separator = hasText && !child.content.isEmpty() ? "" : " ";
        child.addBoundary(text.append(separator), boundaries);
        child.appendText(text, boundaries);
        child.addBoundary(text, boundaries);
        text.append(separator);
      } else {
        text.append((String) node);
      }
    }
  }

  private void addBoundary(StringBuilder text, @Nullable List<Integer> boundaries) {
    if (boundaries != null && PHRASE_NAMES.contains(name.toLowerCase(Locale.ROOT))) {
      boundaries.add(text.length());
    }
  }

  private static String normalizeSpace(CharSequence text) {
    char[] result = new char[text.length()];
    int length = 0;
    for (int index = 0; index < result.length; index++) {
      char character = text.charAt(index);
      if (character > ' ' && character != '\u00A0') {
        result[length++] = character;
      } else if (length > 0 && result[length - 1] != ' ') {
        result[length++] = ' ';
      }
    }
    return Values.normalizeText(
        new String(result, 0, length > 0 && result[length - 1] == ' ' ? length - 1 : length));
  }
}
