/**
 * The ring. Its {@link io.ringstream.ring.head.RingHead} pulls bundles from the shards and sends
 * them off in numbered ring messages, with questions behind their watermark. Each {@link
 * io.ringstream.ring.stage.StageRunner} passes a ring message through its stage and on to the next;
 * the builder sends the statistics and the answers back to the head. A sealed stage is exported to
 * the directory, and then leaves the ring. All of it runs on the ring loop.
 */
package io.ringstream.ring;
