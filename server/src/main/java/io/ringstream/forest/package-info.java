/**
 * One stage's union-find, the journal from which it can be rebuilt, the bundles that pass through
 * it, and the files that replace it when it is retired. This package uses no sockets, threads or
 * clocks, and its objects are not thread-safe.
 *
 * <p>A <i>label</i> is 128 bits, held as two longs. An entity's label is its fingerprint, and a
 * set's label is the smallest fingerprint in it, apart from those that growths added. A
 * <i>block</i> is what a stage joins: an entity that no earlier stage knows, or a whole set made by
 * earlier stages.
 */
package io.ringstream.forest;
