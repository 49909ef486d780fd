/**
 * The shards, which own the links. A batch goes from {@link io.ringstream.shard.Dispatch} on the
 * gateway's node to the {@link io.ringstream.shard.Intake} of a shard's leader, through the log
 * into every member's {@link io.ringstream.shard.ShardMachine}, and from there to the ring when the
 * head asks the {@link io.ringstream.shard.Feeder}. What it reads is thinned by the shard's own
 * sieve, and, a long run at a time ({@link io.ringstream.shard.Reel}), by the {@link
 * io.ringstream.shard.Atlas} that all shards share.
 *
 * <p>Dispatch and intake run on the main loop, the machine on its log's thread, the feeder on the
 * feed and scan loops, and the {@link io.ringstream.shard.Caretaker} on the upkeep loop.
 */
package io.ringstream.shard;
