package io.ringstream.predicate;

/** Any node of a formula's tree: a {@link Formula}, a {@link Text} or a {@link Quantity}. */
public interface Term {}
