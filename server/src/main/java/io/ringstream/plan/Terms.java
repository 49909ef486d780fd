package io.ringstream.plan;

import io.ringstream.api.Order;
import io.ringstream.predicate.Formula;
import org.jspecify.annotations.Nullable;

/**
 * What was ordered, by whom and when.
 *
 * @param predicate as it was written
 * @param formula the predicate once checked, with {@code now} fixed
 */
public record Terms(
    Order.Kind kind,
    String id,
    String predicate,
    Formula formula,
    @Nullable String tag,
    String by,
    long atMillis) {}
