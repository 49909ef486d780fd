/**
 * The ring is the pipeline of stages in memory. Its {@link io.ringstream.ring.head.RingHead} pulls
 * bundles from the shards and sends them in numbered messages, with questions behind their
 * watermark. Each {@link io.ringstream.ring.stage.StageRunner} passes a message through its stage
 * and on to the next; the builder sends the statistics and the answers back to the head. A sealed
 * stage is exported to the directory, and then leaves the ring. All of it runs on the ring loop.
 */
package io.ringstream.ring;
