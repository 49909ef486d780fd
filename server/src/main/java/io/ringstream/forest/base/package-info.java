/**
 * The files that only a forest's base has: its groups with their members, and its spanning trees.
 * No socket, thread or clock.
 */
package io.ringstream.forest.base;
