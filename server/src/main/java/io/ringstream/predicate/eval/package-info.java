/** Evaluates a compiled formula over chunks of links. */
package io.ringstream.predicate.eval;
