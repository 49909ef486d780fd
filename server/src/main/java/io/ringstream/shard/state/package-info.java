/** A shard's replicated state machine. It deduplicates batches, and applies them to the store. */
package io.ringstream.shard.state;
