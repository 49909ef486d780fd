/**
 * Gives every name a <i>home</i>, so that the ring joins only sets. A partition's home is the
 * replica that decides which link brought each of its names, and records that in a memtable for
 * each <i>era</i>. An era is the life of one builder, and has that stage's number.
 *
 * <p>A {@link io.ringstream.home.WindowFeeder} on a shard's replica claims the names of a
 * <i>window</i> of links at their homes, and binds those that it won to sets. A {@link
 * io.ringstream.home.HomeServer} answers it. Both run on the feed loop.
 */
package io.ringstream.home;
