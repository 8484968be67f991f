package org.peerquery.execute;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Asks for one page of an export.
 *
 * @param rowCount about how many rows to read from the members, before any join across peers
 * @param peers the members whose first rows to read, or null for all
 * @param cursor continues one member instead, where an earlier page has ended
 */
public record ExportRequest(int rowCount, @Nullable Set<String> peers, @Nullable String cursor) {}
