/**
 * The files of the table of distinct pairs, from which the next build starts instead of reading all
 * links. No socket, thread or clock.
 */
package io.ringstream.forest.pairs;
