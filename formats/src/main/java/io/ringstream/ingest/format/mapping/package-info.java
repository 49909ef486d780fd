/**
 * Compiles mappings: rules in CEL that say which links a record gives. A compiled mapping is
 * immutable, and each parse evaluates it in a {@code Scope} of its own.
 */
package io.ringstream.ingest.format.mapping;
