package org.peerquery.postgres.statement;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.postgres.catalog.CatalogResult;
import org.peerquery.postgres.protocol.Field;
import org.peerquery.postgres.syntax.TokenList;

/** A query on the system catalogs, or on no table. The asking peer answers it alone. */
record CatalogQuery(Session session, TokenList tokens) implements Statement {
  @Override
  public List<Field> describeFields(List<@Nullable Object> parameters) {
    return executeStatement(parameters).fields();
  }

  @Override
  public boolean hasStaticTypes() {
    return false;
  }

  @Override
  public Result executeStatement(List<@Nullable Object> parameters) {
    CatalogResult result =
        session.awaitResult(
            session.backend.catalog.submitQuery(
                tokens,
                parameters,
                session.getLayout(),
                session.getSettings().getValues(),
                session.processId));
    return new Result(
        Result.SELECT_COMMAND,
        result.fields(),
        result.rows().iterator(),
        result.byteCount(),
        List.of());
  }
}
