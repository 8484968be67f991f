package org.peerquery.postgres.statement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.postgres.protocol.Field;
import org.peerquery.postgres.protocol.PostgresException;
import org.peerquery.postgres.protocol.PostgresType;
import org.peerquery.postgres.protocol.SqlState;
import org.peerquery.postgres.syntax.TokenList;

/** Parses one statement that reads or changes only its session. */
final class CommandParser {
  private record Command(String tag, Runnable action) implements Statement {
    @Override
    public List<Field> describeFields(List<@Nullable Object> parameters) {
      return List.of();
    }

    @Override
    public Result executeStatement(List<@Nullable Object> parameters) {
      action.run();
      return Result.ofCommand(tag);
    }
  }

  private record Show(Settings settings, String name) implements Statement {
    @Override
    public List<Field> describeFields(List<@Nullable Object> parameters) {
      Stream<String> labels =
          switch (name) {
            case "all" -> Stream.of("name", "setting");
            case Settings.FULL_NAMES -> Stream.of("peer", "full_name");
            default -> Stream.of(name);
          };
      return labels.map(label -> new Field(label, PostgresType.TEXT)).toList();
    }

    @Override
    public Result executeStatement(List<@Nullable Object> parameters) {
      List<List<@Nullable String>> rows = new ArrayList<>();
      BiConsumer<String, String> addPair = (key, value) -> rows.add(Arrays.asList(key, value));
      switch (name) {
        case "all" -> settings.getValues().forEach(addPair);
        case Settings.FULL_NAMES -> settings.getLastFullNames().forEach(addPair);
        default -> rows.add(Arrays.asList(settings.getValue(name)));
      }
      return new Result("SHOW", describeFields(parameters), rows.iterator(), 0, List.of());
    }
  }

  private final TokenList tokens;
  private final Settings settings;
  private int index = 1;

  CommandParser(TokenList tokens, Settings settings) {
    this.tokens = tokens;
    this.settings = settings;
  }

  Statement parseCommand(Consumer<@Nullable String> deallocator) {
    if (tokens.tokens().isEmpty()) {
      return new Command("", () -> {});
    }
    Statement command =
        switch (tokens.getKeyword(0)) {
          case "begin", "start" -> parseTransactionModes("BEGIN", settings::beginTransaction);
          case "commit", "end" -> parseTransactionEnd(true);
          case "rollback", "abort" -> parseTransactionEnd(false);
          case "savepoint" -> parseSavepoint("SAVEPOINT", settings::addSavepoint);
          case "release" -> parseSavepoint("RELEASE", settings::releaseSavepoint);
          case "set" -> parseSet();
          case "show" -> new Show(settings, readName());
          case "reset" -> parseReset();
          case "deallocate" -> {
            skipKeywords("prepare");
            String name = skipKeywords("all") ? null : readName();
            yield new Command(
                name == null ? "DEALLOCATE ALL" : "DEALLOCATE", () -> deallocator.accept(name));
          }
          case "discard" -> {
            if (!skipKeywords("all")) {
              throw createUnsupported(index);
            }
            yield new Command(
                "DISCARD ALL",
                () -> {
                  settings.resetValues();
                  deallocator.accept(null);
                });
          }
          default -> throw createUnsupported(0);
        };
    if (index < tokens.tokens().size()) {
      throw createUnsupported(index);
    }
    return command;
  }

  private Statement parseTransactionModes(String tag, Runnable action) {
    if (tokens.containsKeyword("serializable") || tokens.containsKeyword("repeatable")) {
      throw SqlState.FEATURE_NOT_SUPPORTED.createError(
          "each query reads the members' current rows; use the isolation level READ COMMITTED");
    }
    while (tokens
        .getKeyword(index)
        .matches(
            "work|transaction|isolation|level|read|(un)?committed|only|write|not|deferrable|,")) {
      index++;
    }
    return new Command(tag, action);
  }

  private Statement parseTransactionEnd(boolean commits) {
    var _ = skipKeywords("work") || skipKeywords("transaction");
    if (!commits && skipKeywords("to")) {
      return parseSavepoint("ROLLBACK", settings::restoreSavepoint);
    }
    return new Command(commits ? "COMMIT" : "ROLLBACK", () -> settings.endTransaction(commits));
  }

  private Statement parseSavepoint(String tag, Consumer<String> action) {
    skipKeywords("savepoint");
    String name = readToken();
    return new Command(tag, () -> action.accept(name));
  }

  private Statement parseReset() {
    if (skipKeywords("all")) {
      return new Command("RESET", settings::resetValues);
    }
    String name = readName();
    return new Command("RESET", () -> settings.setValue(name, null, false));
  }

  private Statement parseSet() {
    boolean isLocal = !skipKeywords("session") && skipKeywords("local");
    if (skipKeywords("transaction") || skipKeywords("characteristics", "as")) {
      return parseTransactionModes("SET", () -> {});
    }
    String name = readName();
    var _ = skipKeywords("=") || skipKeywords("to");
    String value = skipKeywords("default") ? null : readValue();
    return new Command("SET", () -> settings.setValue(name, value, isLocal));
  }

  private String readName() {
    if (skipKeywords("time", "zone")) {
      return "TimeZone";
    }
    if (skipKeywords("transaction", "isolation", "level")) {
      return Settings.ISOLATION;
    }
    String name = readToken();
    return skipKeywords(".") ? name + "." + readToken() : name;
  }

  private String readValue() {
    List<String> items = new ArrayList<>();
    do {
      items.add((skipKeywords("-") ? "-" : "") + readToken());
    } while (skipKeywords(","));
    return String.join(", ", items);
  }

  private String readToken() {
    if (index == tokens.tokens().size()) {
      throw SqlState.SYNTAX_ERROR.createError("the statement ends early; add a name or a value");
    }
    return tokens.getToken(index++).value();
  }

  private boolean skipKeywords(String... keywords) {
    boolean isPresent = tokens.hasKeywords(index, keywords);
    index += isPresent ? keywords.length : 0;
    return isPresent;
  }

  private PostgresException createUnsupported(int tokenIndex) {
    return SqlState.FEATURE_NOT_SUPPORTED.createError(
        "'%.64s' is not supported here; a peer runs SELECT, SET, RESET, SHOW, BEGIN, COMMIT and ROLLBACK"
            .formatted(tokens.getToken(tokenIndex).value()));
  }
}
