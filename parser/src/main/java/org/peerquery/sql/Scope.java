package org.peerquery.sql;

import static org.peerquery.sql.SqlErrors.createInvalid;
import static org.peerquery.sql.SqlErrors.listNames;
import static org.peerquery.sql.SqlErrors.quoteExcerpt;

import java.util.ArrayList;
import java.util.List;
import org.peerquery.model.Column;
import org.peerquery.model.Expression;
import org.peerquery.model.Layout;
import org.peerquery.model.Table;

/** The tables of one {@code FROM} clause, which resolve column names. */
final class Scope {
  private final List<Identifier> aliases = new ArrayList<>();
  private final List<Table> tables = new ArrayList<>();

  static int findTableIndex(SelectSyntax.TableName name, String peer, Layout layout) {
    int index = name.name().findIndex(layout.tables(), Table::name);
    if (index < 0) {
      throw createInvalid(
          name.line(),
          "peer '"
              + peer
              + "' publishes no table "
              + quoteExcerpt(name.name().text())
              + "; use one of: "
              + listNames(layout.tables().stream().map(Table::name)));
    }
    return index;
  }

  static int findColumnIndex(Identifier name, Table table, int line) {
    int index = name.findIndex(table.columns(), Column::name);
    if (index < 0) {
      throw createInvalid(
          line,
          "table '"
              + table.name()
              + "' has no column "
              + quoteExcerpt(name.text())
              + "; use one of: "
              + listNames(table.columns().stream().map(Column::name)));
    }
    return index;
  }

  void addTable(Identifier alias, Table table, int line) {
    for (Identifier earlier : aliases) {
      if (alias.matchesName(earlier.text()) || earlier.matchesName(alias.text())) {
        throw createInvalid(
            line,
            "the name "
                + quoteExcerpt(alias.text())
                + " occurs twice in FROM; give each table its own alias");
      }
    }
    aliases.add(alias);
    tables.add(table);
  }

  int getTableCount() {
    return tables.size();
  }

  Table getTable(int fromIndex) {
    return tables.get(fromIndex);
  }

  int findFromIndex(Identifier alias, int line) {
    int index = alias.findIndex(aliases, Identifier::text);
    if (index < 0) {
      throw createInvalid(
          line,
          "no table or alias "
              + quoteExcerpt(alias.text())
              + " is in scope; use one of: "
              + listNames(aliases.stream().map(Identifier::text)));
    }
    return index;
  }

  Operand resolveColumn(Syntax.ColumnName name) {
    int line = name.line();
    Identifier alias = name.table();
    int fromIndex =
        alias == null ? findOwnerIndex(name.column(), line) : findFromIndex(alias, line);
    return createOperand(
        fromIndex, findColumnIndex(name.column(), tables.get(fromIndex), line), line);
  }

  List<Operand> expandStar(Syntax.Star star) {
    Identifier alias = star.table();
    int firstIndex = alias == null ? 0 : findFromIndex(alias, star.line());
    int endIndex = alias == null ? tables.size() : firstIndex + 1;
    List<Operand> columns = new ArrayList<>();
    for (int fromIndex = firstIndex; fromIndex < endIndex; fromIndex++) {
      for (int columnIndex = 0;
          columnIndex < tables.get(fromIndex).columns().size();
          columnIndex++) {
        columns.add(createOperand(fromIndex, columnIndex, star.line()));
      }
    }
    return columns;
  }

  private int findOwnerIndex(Identifier column, int line) {
    int ownerIndex = -1;
    for (int index = 0; index < tables.size(); index++) {
      if (column.findIndex(tables.get(index).columns(), Column::name) >= 0) {
        if (ownerIndex >= 0) {
          throw createInvalid(
              line,
              "column "
                  + quoteExcerpt(column.text())
                  + " is ambiguous; write "
                  + aliases.get(ownerIndex).text()
                  + "."
                  + column.text()
                  + " or "
                  + aliases.get(index).text()
                  + "."
                  + column.text());
        }
        ownerIndex = index;
      }
    }
    if (ownerIndex < 0) {
      throw createInvalid(
          line,
          "no table in scope has a column "
              + quoteExcerpt(column.text())
              + "; enclose text in single quotes, or use one of: "
              + listNames(
                  tables.stream()
                      .flatMap(table -> table.columns().stream())
                      .map(Column::name)
                      .distinct()));
    }
    return ownerIndex;
  }

  private Operand createOperand(int fromIndex, int columnIndex, int line) {
    Column column = tables.get(fromIndex).columns().get(columnIndex);
    return new Operand(
        new Expression.ColumnRef(fromIndex, columnIndex),
        column.type(),
        column.local(),
        Operand.Origin.COLUMN,
        aliases.get(fromIndex).text() + "." + column.name(),
        line);
  }
}
