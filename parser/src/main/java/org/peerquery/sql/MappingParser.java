package org.peerquery.sql;

import static org.peerquery.sql.SqlErrors.createInvalid;
import static org.peerquery.sql.SqlErrors.createLimitExceeded;
import static org.peerquery.sql.SqlErrors.createUnsupported;
import static org.peerquery.sql.SqlErrors.quoteExcerpt;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.sf.jsqlparser.statement.insert.Insert;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.BrokenMapping;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.KeyMode;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Rule;

/**
 * Compiles mappings. Deterministic and thread-safe; every error is {@code INVALID_MAPPING} or
 * {@code TOO_LARGE}.
 */
public final class MappingParser {
  private static final String RULE_FORM =
      "INSERT INTO target.table (column, ...) SELECT ... FROM source.table";
  private static final String SETTINGS =
      "SET JOIN SCOPE NETWORK; either SET KEYS BY VALUE; or SET KEYS BY ROW; and SET KEYS BY VALUE FOR 'label', table.column;";

  private static final Pattern ACCEPT_COMMENT =
      Pattern.compile("(?i)--\\h*+accept\\h*+:\\h*+(\\w{1,40}(?:\\h*+,\\h*+\\w{1,40}){0,8})");
  private static final int MAX_ERROR_COUNT = 20;

  /** The names of the peers that a mapping links. */
  public record Endpoints(String source, String target) {}

  /** A mapping's first {@code INSERT}, and what the {@code SET} statements before it say. */
  private record Header(
      boolean networkScope, KeyMode keyMode, ValueKeyList valueKeys, SqlStatement firstRule) {}

  /**
   * Receives each rule of a mapping. {@code binder} throws if the rule does not fit the layouts.
   */
  private interface RuleConsumer {
    void acceptRule(
        SqlStatement statement, SelectSyntax.TableName target, int line, Supplier<Rule> binder);
  }

  private MappingParser() {}

  /**
   * Compiles the mapping {@code name}. {@code layouts} gives null for a peer that is not a member.
   */
  public static Mapping parseMapping(
      String name, String sql, Function<String, @Nullable Layout> layouts) {
    try {
      SqlLexer lexer = createLexer(sql);
      Header header = readHeader(lexer);
      List<Rule> rules = new ArrayList<>();
      compileRules(name, header, lexer, layouts, (_, _, _, binder) -> rules.add(binder.get()));
      Mapping mapping = createMapping(name, sql, header, rules);
      header.valueKeys().requireUsedEntries(rules, requireLayout(layouts, mapping.target(), 1));
      return mapping;
    } catch (PeerQueryException e) {
      throw createMappingError("mapping '" + name + "', ", e);
    }
  }

  /** Compiles those rules of the saved mapping {@code name} that still fit {@code layouts}. */
  public static FittedMapping fitMapping(
      String name, String sql, Endpoints endpoints, Function<String, @Nullable Layout> layouts) {
    return fitMapping(name, sql, endpoints, layouts, _ -> null);
  }

  /**
   * Compiles those rules of the saved mapping {@code name} that fit {@code layouts}, and mean there
   * what they mean under {@code baselineLayouts}. Those are ignored unless all rules fit them.
   */
  public static FittedMapping fitMapping(
      String name,
      String sql,
      Endpoints endpoints,
      Function<String, @Nullable Layout> layouts,
      Function<String, @Nullable Layout> baselineLayouts) {
    try {
      SqlLexer lexer = createLexer(sql);
      Header header = readHeader(lexer);
      RuleFitter fitter =
          new RuleFitter(
              requireLayout(layouts, endpoints.source(), 1),
              requireLayout(layouts, endpoints.target(), 1));
      compileRules(name, header, lexer, layouts, fitter::addRule);
      return fitter.fitMapping(
          rules -> createMapping(name, sql, header, rules),
          parseBaseline(name, sql, endpoints, baselineLayouts));
    } catch (PeerQueryException e) {
      // The failure is not that of single rules.
      return new FittedMapping(
          null,
          new BrokenMapping(
              name,
              endpoints.source(),
              endpoints.target(),
              "mapping '" + name + "', " + e.getMessage()));
    }
  }

  private static @Nullable MappingBaseline parseBaseline(
      String name, String sql, Endpoints endpoints, Function<String, @Nullable Layout> layouts) {
    Layout source = layouts.apply(endpoints.source());
    Layout target = layouts.apply(endpoints.target());
    try {
      return source == null || target == null
          ? null
          : new MappingBaseline(
              new MappingBaseline.BoundMapping(parseMapping(name, sql, layouts), source, target));
    } catch (PeerQueryException _) {
      return null;
    }
  }

  /** Reads the peers from the tokens of the first rule, without parsing or checking the rest. */
  public static Endpoints readEndpoints(String sql) {
    try {
      return findEndpoints(readHeader(createLexer(sql)).firstRule());
    } catch (PeerQueryException e) {
      throw createMappingError("", e);
    }
  }

  /**
   * Returns the error of a comment that release 0.2.0 accepted and this one refuses, or null. It
   * needs no layout, and reads the tokens only if {@code sql} has a Unicode line separator.
   */
  public static @Nullable String findCommentError(String name, String sql) {
    if (!SqlLexer.hasTextAfterLineSeparator(sql)) {
      return null;
    }
    try {
      SqlLexer lexer = createLexer(sql);
      while (lexer.readStatement() != null) {
        // Reading a statement checks its comments.
      }
      return null;
    } catch (PeerQueryException e) {
      return "mapping '" + name + "', " + e.getMessage();
    }
  }

  private static PeerQueryException createMappingError(String prefix, PeerQueryException cause) {
    return new PeerQueryException(
        cause.getCode() == ErrorCode.TOO_LARGE ? ErrorCode.TOO_LARGE : ErrorCode.INVALID_MAPPING,
        prefix + cause.getMessage(),
        cause);
  }

  private static Header readHeader(SqlLexer lexer) {
    SqlStatement statement = lexer.readStatement();
    boolean networkScope = false;
    KeyMode keyMode = KeyMode.DEFAULT;
    ValueKeyList valueKeys = new ValueKeyList();
    for (;
        statement != null && statement.getUpperCaseImage(0).equals("SET");
        statement = lexer.readStatement()) {
      String text =
          IntStream.range(0, statement.getTokenCount())
              .mapToObj(statement::getUpperCaseImage)
              .collect(Collectors.joining(" "));
      if (text.equals("SET JOIN SCOPE NETWORK") && !networkScope) {
        networkScope = true;
      } else if (text.equals("SET KEYS BY VALUE") && keyMode == KeyMode.DEFAULT) {
        keyMode = KeyMode.BY_VALUE;
      } else if (text.equals("SET KEYS BY ROW") && keyMode == KeyMode.DEFAULT) {
        keyMode = KeyMode.BY_ROW;
      } else if ((text + " ").startsWith(ValueKeyList.PREFIX + " ")) {
        valueKeys.addStatement(statement);
      } else {
        throw createUnsupported(
            statement.getLine(),
            quoteExcerpt(text)
                + " is unknown or repeats a setting; a mapping may start with "
                + SETTINGS);
      }
    }
    if (statement == null) {
      throw createInvalid(1, "the mapping has no rule; write " + RULE_FORM);
    }
    return new Header(networkScope, keyMode, valueKeys, statement);
  }

  private static void requireInsert(SqlStatement statement) {
    if (!statement.getUpperCaseImage(0).equals("INSERT")
        || !statement.getUpperCaseImage(1).equals("INTO")) {
      throw createUnsupported(
          statement.getLine(),
          "a rule cannot start with "
              + quoteExcerpt((statement.getImage(0) + " " + statement.getImage(1)).strip())
              + "; write "
              + RULE_FORM
              + ", optionally after one leading "
              + SETTINGS);
    }
  }

  private static Endpoints findEndpoints(SqlStatement rule) {
    requireInsert(rule);
    String target = readPeerName(rule, 2, "target");
    int depth = 0;
    int selectDepth = -1;
    for (int index = 2; index < rule.getTokenCount(); index++) {
      String image = rule.isNameByPosition(index) ? "" : rule.getUpperCaseImage(index);
      depth += rule.getImage(index).equals("(") ? 1 : rule.getImage(index).equals(")") ? -1 : 0;
      if (image.equals("SELECT") && selectDepth < 0) {
        selectDepth = depth;
      } else if (image.equals("FROM") && depth == selectDepth) {
        boolean hasOnly =
            rule.getUpperCaseImage(index + 1).equals("ONLY")
                && !rule.getImage(index + 2).equals(".");
        return new Endpoints(readPeerName(rule, index + (hasOnly ? 2 : 1), "source"), target);
      }
    }
    throw createInvalid(
        rule.getLine(),
        "the rule has no SELECT ... FROM, or its parentheses are unbalanced; write " + RULE_FORM);
  }

  private static String readPeerName(SqlStatement rule, int index, String role) {
    if (!rule.getImage(index + 1).equals(".")) {
      throw createInvalid(
          rule.getLine(),
          "the "
              + role
              + " table "
              + quoteExcerpt(rule.getImage(index))
              + " names no peer; write "
              + RULE_FORM);
    }
    return Identifier.parseIdentifier(rule.getImage(index)).toPeerName();
  }

  private static void compileRules(
      String name,
      Header header,
      SqlLexer lexer,
      Function<String, @Nullable Layout> layouts,
      RuleConsumer consumer) {

    Endpoints endpoints = findEndpoints(header.firstRule());
    int firstLine = header.firstRule().getLine();
    if (endpoints.source().equals(endpoints.target())) {
      throw createInvalid(
          firstLine,
          "peer '"
              + endpoints.source()
              + "' is both source and target; map from another peer, or use a view in peer.yaml");
    }
    Layout sourceLayout = requireLayout(layouts, endpoints.source(), firstLine);
    Layout targetLayout = requireLayout(layouts, endpoints.target(), firstLine);
    RuleBinder binder =
        new RuleBinder(endpoints, sourceLayout, targetLayout, header.networkScope());
    RuleConsumer markingConsumer =
        (statement, target, line, rule) ->
            consumer.acceptRule(
                statement,
                target,
                line,
                () -> header.valueKeys().markColumns(rule.get(), targetLayout));
    int ruleCount = 0;
    List<PeerQueryException> errors = new ArrayList<>();
    for (SqlStatement statement = header.firstRule();
        statement != null && errors.size() < MAX_ERROR_COUNT;
        statement = readNextStatement(lexer, errors)) {
      try {
        ruleCount += compileStatement(statement, endpoints, binder, markingConsumer);
      } catch (PeerQueryException e) {
        if (e.getCode() == ErrorCode.TOO_LARGE) {
          throw e;
        }
        errors.add(e);
      }
      if (ruleCount > SqlLimits.MAX_RULES) {

        throw createLimitExceeded(
            statement.getLine(), "the number of rules", SqlLimits.MAX_RULES, "split the mapping");
      }
    }
    if (!errors.isEmpty()) {
      throw new PeerQueryException(
          errors.getFirst().getCode(),
          errors.stream()
              .map(PeerQueryException::getMessage)
              .collect(Collectors.joining("\nmapping '" + name + "', ")),
          errors.getFirst());
    }
  }

  private static Mapping createMapping(String name, String sql, Header header, List<Rule> rules) {
    Endpoints endpoints = findEndpoints(header.firstRule());

    return new Mapping(
        name,
        endpoints.source(),
        endpoints.target(),
        header.networkScope(),
        header.keyMode(),
        rules,
        readAcceptedKinds(sql));
  }

  private static Set<String> readAcceptedKinds(String sql) {
    return ACCEPT_COMMENT
        .matcher(sql)
        .results()
        .flatMap(match -> Arrays.stream(match.group(1).split(",", -1)))
        .map(kind -> kind.strip().toLowerCase(Locale.ROOT))
        .collect(Collectors.toSet());
  }

  /** Returns null at the end, and after an error that hides where the next statement starts. */
  private static @Nullable SqlStatement readNextStatement(
      SqlLexer lexer, List<PeerQueryException> errors) {
    try {
      return lexer.readStatement();
    } catch (PeerQueryException e) {
      errors.add(e);
      return null;
    }
  }

  private static Layout requireLayout(
      Function<String, @Nullable Layout> layouts, String peer, int line) {
    Layout layout = layouts.apply(peer);
    if (layout == null) {
      throw createInvalid(
          line,
          "peer "
              + quoteExcerpt(peer)
              + " is not a member of the network; check the name, or let the peer join first");
    }
    return layout;
  }

  /** Returns the number of rules in {@code statement}. */
  private static int compileStatement(
      SqlStatement statement, Endpoints endpoints, RuleBinder binder, RuleConsumer consumer) {
    int line = statement.getLine();
    requireInsert(statement);
    SqlStatement.Parse parse = statement.parseStatement();
    if (!(parse.statement() instanceof Insert insert) || insert.getSelect() == null) {
      throw createUnsupported(line, "the rule has no SELECT; write " + RULE_FORM);
    }
    if (parse.screen().getParameterCount() > 0) {
      throw createInvalid(line, "a rule cannot have parameters; replace each ? with a literal");
    }
    SelectSyntax select = SelectReader.readSelect(insert.getSelect(), parse.screen());
    if (!select.orderBy().isEmpty() || select.limit() != null || select.offset() != null) {
      throw createUnsupported(
          line,
          "ORDER BY, LIMIT and OFFSET are allowed in queries, not in rules; remove them, or use a view in peer.yaml");
    }
    insert.setSelect(null);
    ParserNodes.requireSameSql(
        insert,
        new Insert().withTable(insert.getTable()).withColumns(insert.getColumns()),
        line,
        RULE_FORM);
    SelectSyntax.TableName target = SelectReader.readTableName(insert.getTable(), null, line);
    requirePeer(target, endpoints.target(), "target");
    List<Syntax.ColumnName> columns =
        insert.getColumns() == null
            ? List.of()
            : insert.getColumns().stream()
                .map(column -> (Syntax.ColumnName) ExpressionReader.readExpression(column, line))
                .toList();
    int ruleCount = 0;
    for (SelectSyntax.Branch branch : select.branches()) {
      branch.from().forEach(source -> requirePeer(source.table(), endpoints.source(), "source"));
      int ruleLine = ruleCount++ == 0 ? line : branch.line();
      consumer.acceptRule(
          statement, target, ruleLine, () -> binder.bindRule(target, columns, branch, ruleLine));
    }
    return ruleCount;
  }

  private static void requirePeer(SelectSyntax.TableName table, String peer, String role) {
    Identifier qualifier = table.peer();
    if (qualifier == null || !qualifier.toPeerName().equals(peer)) {
      throw createInvalid(
          table.line(),
          "table "
              + quoteExcerpt(
                  (qualifier == null ? "" : qualifier.text() + ".") + table.name().text())
              + " does not name this mapping's "
              + role
              + " '"
              + peer
              + "'; write "
              + peer
              + "."
              + table.name().text()
              + ", or save a separate mapping for each pair of peers");
    }
  }

  /** A checkout can change a file's line endings, also within a literal. */
  private static SqlLexer createLexer(String sql) {
    return new SqlLexer(sql.replace("\r\n", "\n").replace('\r', '\n'));
  }
}
