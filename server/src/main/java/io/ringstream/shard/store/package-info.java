/**
 * One replica of one shard's links, in checksummed, immutable segment files. Start at {@link
 * io.ringstream.shard.store.LinkStore}.
 *
 * <p>Every link has a <em>position</em>: its number in the order of saving, which never changes.
 * Segments tile the positions, and a hole in the tiling is a <em>gap</em>, to be fetched from
 * another replica. Replicas agree on positions, but may divide them into files and chunks
 * differently. The directory's listing is the only manifest.
 *
 * <p>It has no thread or clock of its own. One thread writes, one does the maintenance, and any may
 * read.
 */
package io.ringstream.shard.store;
