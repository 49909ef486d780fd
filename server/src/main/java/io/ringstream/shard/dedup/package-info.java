/**
 * The producers that a shard remembers on disk, because they have left its table in memory. Only
 * the shard's leader looks them up, so applying the log never depends on these files.
 *
 * <p>The log's thread adds files, the main loop reads them, and the maintenance loop merges,
 * verifies, fetches and deletes them.
 */
package io.ringstream.shard.dedup;
