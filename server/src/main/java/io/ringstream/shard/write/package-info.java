/**
 * The write path of a shard's leader: batches wait in a fair queue, and are appended to the Raft
 * log.
 */
package io.ringstream.shard.write;
