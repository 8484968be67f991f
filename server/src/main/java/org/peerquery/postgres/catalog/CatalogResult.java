package org.peerquery.postgres.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.postgres.protocol.Field;

/** The rows of a query on the system catalogs, in the text format. */
public record CatalogResult(
    List<Field> fields, List<List<@Nullable String>> rows, long byteCount) {}
