/** Checks a CEL expression and compiles it into a formula, within a budget. */
package io.ringstream.predicate.compile;
