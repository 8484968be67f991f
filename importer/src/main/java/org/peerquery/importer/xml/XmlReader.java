package org.peerquery.importer.xml;

import static javax.xml.stream.XMLStreamConstants.CDATA;
import static javax.xml.stream.XMLStreamConstants.CHARACTERS;
import static javax.xml.stream.XMLStreamConstants.END_DOCUMENT;
import static javax.xml.stream.XMLStreamConstants.END_ELEMENT;
import static javax.xml.stream.XMLStreamConstants.SPACE;
import static javax.xml.stream.XMLStreamConstants.START_ELEMENT;

import com.ctc.wstx.api.WstxInputProperties;
import com.ctc.wstx.stax.WstxInputFactory;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLResolver;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jsoup.nodes.Entities;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/**
 * Streams one XML document, without the elements that have {@code audience="internal"}.
 *
 * <p>It opens no other file or URL: an external DTD or entity reads as empty. Namespaces are
 * ignored, since a file may leave their declaration to its DTD.
 *
 * <p>After {@link #nextChild} returns true, the caller consumes that child with {@link
 * #readElement}, with {@link #skipElement}, or by calling {@link #nextChild} until it returns
 * false.
 */
public final class XmlReader implements AutoCloseable {
  /** Bounds the memory of one {@link #readElement}, also after the expansion of entities. */
  private static final int MAX_ELEMENT_CHARACTERS = 16_000_000;

  /** The characters that an element in memory counts as, beside its text. */
  private static final int ELEMENT_OVERHEAD_CHARACTERS = 32;

  private static final long MAX_ENTITY_EXPANSIONS = 5_000_000;

  private final InputStream input;
  private final String origin;
  private final ImportNotes notes;
  private final XMLStreamReader stream;
  private boolean isInRoot;
  private long remainingCharacters;

  /** Moves to the root element. {@code origin} names the document in errors and notes. */
  public XmlReader(InputStream input, String origin, ImportNotes notes) throws IOException {
    this.input = input;
    this.origin = origin;
    this.notes = notes;
    XMLInputFactory factory = new WstxInputFactory();
    factory.setProperty(XMLInputFactory.IS_NAMESPACE_AWARE, false);
    factory.setProperty(WstxInputProperties.P_LAZY_PARSING, false);
    factory.setProperty(WstxInputProperties.P_MAX_ENTITY_COUNT, MAX_ENTITY_EXPANSIONS);
    factory.setProperty(WstxInputProperties.P_MAX_TEXT_LENGTH, MAX_ELEMENT_CHARACTERS);
    // Without this, Woodstox refuses a reference instead of passing it to the resolver.
    factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, true);
    factory.setXMLResolver((_, systemId, _, _) -> omitEntity(systemId));
    factory.setProperty(
        WstxInputProperties.P_UNDECLARED_ENTITY_RESOLVER,
        (XMLResolver) (_, _, _, name) -> resolveUndeclaredEntity(name));
    try {
      stream = factory.createXMLStreamReader(input);
    } catch (XMLStreamException e) {
      input.close();
      throw convertError(e);
    }
    try {
      while (nextEvent() != START_ELEMENT) {
        // The prolog has nothing to import.
      }
    } catch (PeerQueryException e) {
      input.close();
      throw e;
    }
    isInRoot = true;
  }

  /** Never returns null, which would make Woodstox load the entity itself. */
  private StringReader omitEntity(String name) {
    if (isInRoot) {
      notes.addNote("external entities that were not loaded", "`" + name + "` in " + origin);
    }
    return new StringReader("");
  }

  /** DTDs declare the character entities of ISO 8879, whose names HTML has adopted. */
  private StringReader resolveUndeclaredEntity(String name) {
    String text = Entities.getByName(name);
    return text.isEmpty()
        ? omitEntity(name)
        : new StringReader(
            text.codePoints().mapToObj(code -> "&#" + code + ";").collect(Collectors.joining()));
  }

  /** Moves to the next child of the current element, or returns false at that element's end. */
  public boolean nextChild() {
    while (true) {
      int event = nextEvent();
      if (event == END_ELEMENT) {
        return false;
      }
      if (event == START_ELEMENT && !skipIfInternal()) {
        return true;
      }
    }
  }

  /** Consumes the element that has just started if it is internal, and returns whether it was. */
  public boolean skipIfInternal() {
    for (int index = 0; index < stream.getAttributeCount(); index++) {
      if (removePrefix(stream.getAttributeLocalName(index)).equalsIgnoreCase("audience")
          && stream.getAttributeValue(index).strip().equalsIgnoreCase("internal")) {
        notes.addWithdrawal(
            "elements with audience=\"internal\" that were omitted",
            "<" + getName() + "> in " + formatLocation());
        skipElement();
        return true;
      }
    }
    return false;
  }

  public String getName() {
    return removePrefix(stream.getLocalName());
  }

  /** Returns the element that has just started, with its attributes and without content. */
  public XmlElement getStartTag() {
    Map<String, String> attributes = stream.getAttributeCount() == 0 ? Map.of() : new HashMap<>();
    for (int index = 0; index < stream.getAttributeCount(); index++) {
      String value = stream.getAttributeValue(index);
      remainingCharacters -= value.length();
      attributes.put(removePrefix(stream.getAttributeLocalName(index)), value);
    }
    return new XmlElement(getName(), attributes, new ArrayList<>(2));
  }

  public XmlElement readElement() {
    remainingCharacters = MAX_ELEMENT_CHARACTERS;
    return readTree();
  }

  private XmlElement readTree() {
    XmlElement element = getStartTag();
    List<Object> content = element.content();
    for (int event = nextEvent(); event != END_ELEMENT; event = nextEvent()) {
      if (event == START_ELEMENT && !skipIfInternal()) {
        content.add(readTree());
      } else if (event == CHARACTERS || event == CDATA || event == SPACE) {
        content.add(stream.getText());
        remainingCharacters -= stream.getTextLength();
      }
      remainingCharacters -= ELEMENT_OVERHEAD_CHARACTERS;
      if (remainingCharacters < 0) {
        throw createError(
            "one description exceeds the limit of " + MAX_ELEMENT_CHARACTERS + " characters.");
      }
    }
    return element;
  }

  public void skipElement() {
    for (int depth = 1; depth > 0; ) {
      int event = nextEvent();
      depth += event == START_ELEMENT ? 1 : event == END_ELEMENT ? -1 : 0;
    }
  }

  /** Call it after the root element. It refuses a second root, whose records would be lost. */
  public void readToEnd() {
    while (nextEvent() != END_DOCUMENT) {
      // Only comments and white space are well-formed here.
    }
  }

  public String formatLocation() {
    return origin + ", line " + stream.getLocation().getLineNumber();
  }

  public PeerQueryException createError(String message) {
    return new PeerQueryException(ErrorCode.INVALID_REQUEST, formatLocation() + ": " + message);
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private int nextEvent() {
    try {
      int event = stream.next();
      if (event == START_ELEMENT && stream.getLocalName().endsWith("include")) {
        noteInclusion();
      }
      return event;
    } catch (XMLStreamException e) {
      throw convertError(e);
    }
  }

  private void noteInclusion() {
    String target = getStartTag().getAttribute("href");
    if (getName().equals("include") && !target.isEmpty()) {
      notes.addNote("XInclude files that were not loaded", "`" + target + "` in " + origin);
    }
  }

  private PeerQueryException convertError(XMLStreamException error) {
    return new PeerQueryException(
        ErrorCode.INVALID_REQUEST,
        origin
            + (error.getLocation() == null ? "" : ", line " + error.getLocation().getLineNumber())
            + (error.getCause() instanceof CharConversionException
                ? ": the bytes do not match the encoding in the XML declaration, which is UTF-8 by default. Save the file in that encoding. "
                : ": the XML is not well-formed. ")
            + String.valueOf(error.getMessage()).lines().findFirst().orElse(""),
        error);
  }

  private static String removePrefix(String name) {
    return name.substring(name.indexOf(':') + 1);
  }
}
