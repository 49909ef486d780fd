/**
 * Predicates over links, as cuts, mutes and taggings use them.
 *
 * <p>{@link io.ringstream.predicate.compile.PredicateCompiler} turns an analyst's CEL into a {@link
 * io.ringstream.predicate.Formula}, once, on the node that accepts the job. Every node then runs
 * the formula as a {@link io.ringstream.predicate.eval.LinkPredicate}, which needs nothing of CEL.
 * Any thread may call either, but compiling is too slow for an event loop.
 */
package io.ringstream.predicate;
