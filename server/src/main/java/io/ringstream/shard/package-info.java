/**
 * The shards store the links. A batch goes from {@link io.ringstream.ingest.BatchRouter} on the
 * gateway's node to the {@link io.ringstream.shard.write.ShardLeader} of a shard's leader, through
 * the log into every member's {@link io.ringstream.shard.state.ShardStateMachine}, and from there
 * to the ring when the head asks the {@link io.ringstream.shard.read.ShardReadService}. {@link
 * io.ringstream.home.WindowFeeder} takes what it reads to the homes, so that redundant links never
 * enter the ring.
 *
 * <p>The router and the leader run on the main loop, the state machine on its log's thread, the
 * read service on the feed and scan loops, and the {@link io.ringstream.shard.ReplicaMaintenance}
 * on the maintenance loop.
 */
package io.ringstream.shard;
