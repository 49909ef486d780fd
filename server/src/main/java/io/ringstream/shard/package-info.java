/**
 * The shards, which own the links. A batch goes from {@link io.ringstream.shard.Dispatch} on the
 * gateway's node to the {@link io.ringstream.shard.Intake} of a shard's leader, through the log
 * into every member's {@link io.ringstream.shard.ShardMachine}, and from there to the ring when the
 * head asks the {@link io.ringstream.shard.Feeder}. {@link io.ringstream.shard.RingFeed} resolves
 * what it reads in the directory, so that redundant links never enter the ring.
 *
 * <p>Dispatch and intake run on the main loop, the machine on its log's thread, the feeder on the
 * feed and scan loops, and the {@link io.ringstream.shard.Caretaker} on the upkeep loop.
 */
package io.ringstream.shard;
