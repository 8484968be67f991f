# Types in queries on the system catalogs

## Problem

The first translator rewrote tokens and passed the rest to SQLite. SQLite has no booleans, rounds decimals, and compares a computed
integer with `'5'` as unequal. Earlier fixes had each recognized one more form, in four classes that guessed operands and types from
neighbouring tokens, and one more bug was open. Each unrecognized form gave a wrong value without an error.

## Options

| Option | Outcome |
| --- | --- |
| Keep the token rewriter, and refuse what it cannot type | Not built. To know that it cannot type an operand, it needs the operand's extent and each name's scope, which is a parser. |
| JSqlParser, which the query language uses | Not tried. It has other lexical rules, and the queries on empty catalogs must be skipped unparsed. |
| A recursive-descent translator that types each expression | Chosen. It replaces `OperandWriter`, `BooleanColumns`, `BooleanLiterals`, `TextConversions` and `QueryExpansion`, last in e230633d. |

The translator resolves names itself and writes `t1.c0`, so SQLite never sees a client's alias. That also ends the expansion of
aliases, which `QueryExpansion` had to predict by lexing the translated text again. Decimals have no operators: no client's listing
uses one, and PostgreSQL's scale of a quotient would be one more thing to imitate.

## The property

`RandomCatalogExpressionTest` compares with PostgreSQL 15. One operand in ten has a wrong type, and one in three lacks parentheses.

| Translator | Seeds | Valid in PostgreSQL | Answered | Different value |
| --- | --- | --- | --- | --- |
| Token rewriter | 1,000 | 718 | 713 | 209 |
| Typed, first version | 30,000 | 20,216 | 18,353 | 25 |
| Typed | 60,000 | 40,257 | 35,294 | 0 |

The old count includes arrays, which it printed as JSON. The 25 came from three wrong guesses. PostgreSQL types `BETWEEN` and a part of `IN` pair by pair, not over all operands. It pushes a
cast into `ARRAY[...]`. `NULLIF` of a `regtype` gives an `oid`. The first two are now refused where the readings can differ.

The property says nothing about an expression that PostgreSQL refuses. A peer computes `2147483647 + 1` in 64 bits, for example.

## Clients

We ran the same statements against both translators: 47 commands of psql 15 and 18, every method of JDBC's `DatabaseMetaData`,
the inspectors of SQLAlchemy 1.4 and 2.1 with pandas, and RPostgreSQL with dbplyr. Nothing that had worked was refused. `\du` now
shows `{}` instead of `[]`. The run also found that SQLAlchemy 2.1 lists schemas with an `ESCAPE` other than a backslash, which both refused and the new one now takes.

One guess failed in a listing of JDBC: parentheses around each item of `FROM`, to give a comma its precedence. SQLite drops the
alias of a single table in parentheses. A comma beside `RIGHT` or `FULL JOIN` is refused instead.

## Counts

Peers rounded a quotient to 16 digits before they aggregated it, so `COUNT(DISTINCT ...)` merged different values. They now send exact
fractions, and only the result is rounded. `RandomCountTest` compares with counts of the stored integers.
