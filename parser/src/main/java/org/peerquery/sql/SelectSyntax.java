package org.peerquery.sql;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@code SELECT} statement before name resolution: the union of {@code branches}. */
record SelectSyntax(
    List<Branch> branches, List<Order> orderBy, @Nullable Syntax limit, @Nullable Syntax offset) {
  record Branch(
      List<Item> items,
      List<Source> from,
      @Nullable Syntax where,
      List<Syntax> groupBy,
      boolean distinct,
      boolean storedOnly,
      int line) {}

  record Item(Syntax expression, @Nullable Identifier alias) {}

  record Source(
      TableName table, @Nullable Identifier alias, boolean optional, @Nullable Syntax on) {}

  record TableName(@Nullable Identifier peer, Identifier name, int line) {}

  record Order(Syntax expression, boolean descending, boolean hasDirection) {}
}
