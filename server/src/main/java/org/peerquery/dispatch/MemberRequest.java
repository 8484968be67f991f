package org.peerquery.dispatch;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.SubqueryResult;

/**
 * A subquery or a record fetch for the member of {@code read}.
 *
 * @param isAwaited whether a query still needs the result
 * @param decoder returns null for a reply that is no longer needed
 * @param listener receives at most one result, on the event loop
 */
record MemberRequest(
    MemberRead read,
    Target target,
    BooleanSupplier isAwaited,
    Function<byte[], @Nullable SubqueryResult> decoder,
    Consumer<SubqueryResult> listener) {}
