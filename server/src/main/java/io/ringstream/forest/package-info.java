/**
 * One stage's union-find, the journal from which it can be made again, the bundles that pass
 * through it, and the files that replace it when it is retired. Knows no socket, thread or clock;
 * one thread at a time uses each object.
 *
 * <p>A <i>label</i> is 128 bits, held as two longs. An entity's label is its fingerprint, and a
 * set's label is the smallest fingerprint in it. A <i>block</i> is what a stage joins: an entity
 * that no earlier stage knows, or a whole set made by earlier stages.
 */
package io.ringstream.forest;
