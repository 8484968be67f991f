package org.peerquery.postgres.catalog;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Json;

/** Converts arrays of one dimension between lists, SQLite's JSON and PostgreSQL's text. */
final class ArrayValues {
  private static final Pattern ELEMENT =
      Pattern.compile(
          "\\s*+(?:\"((?:[^\"\\\\]|\\\\.)*+)\"\\s*+|([^,{}\"\\\\]++))(,(?!\\z)|\\z)",
          Pattern.DOTALL);
  private static final Pattern NEEDS_QUOTES = Pattern.compile("(?i)\\A(null)?\\z|[\\s,{}\"\\\\]");

  private ArrayValues() {}

  /** Each element is a {@link Long}, a string or null. */
  static List<@Nullable Object> readJson(String json) {
    List<@Nullable Object> elements = new ArrayList<>();
    try {
      for (JsonNode node : Json.MAPPER.readTree(json)) {
        elements.add(node.isNumber() ? (Object) node.longValue() : node.textValue());
      }
    } catch (JsonProcessingException exception) {
      throw new IllegalStateException(exception);
    }
    return elements;
  }

  static String writeJson(List<? extends @Nullable Object> elements) {
    return Json.MAPPER.valueToTree(elements).toString();
  }

  /** Text without braces is one element, since a statement is described with such a parameter. */
  static List<@Nullable Object> parseText(String text) {
    String content = text.strip().replaceFirst("(?s)\\A\\{(.*)}\\z", "$1").strip();
    List<@Nullable Object> elements = new ArrayList<>();
    Matcher matcher = ELEMENT.matcher(content);
    for (int index = 0; index < content.length(); index = matcher.end()) {
      if (!matcher.region(index, content.length()).lookingAt()) {
        throw new IllegalArgumentException("expected an array of one dimension");
      }
      String unquoted = matcher.group(2);
      if (unquoted == null) {
        elements.add(matcher.group(1).replaceAll("(?s)\\\\(.)", "$1"));
      } else {
        elements.add(unquoted.strip().equalsIgnoreCase("null") ? null : unquoted.strip());
      }
    }
    return elements;
  }

  static String formatText(List<@Nullable Object> elements) {
    return elements.stream()
        .map(element -> element == null ? "NULL" : quoteElement(element.toString()))
        .collect(Collectors.joining(",", "{", "}"));
  }

  private static String quoteElement(String text) {
    return NEEDS_QUOTES.matcher(text).find()
        ? '"' + text.replaceAll("[\"\\\\]", "\\\\$0") + '"'
        : text;
  }
}
