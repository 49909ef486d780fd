/**
 * The ring. Its {@link io.ringstream.ring.Head} pulls bundles from the shards and sends them off in
 * numbered parcels, with questions behind their watermark. Each {@link
 * io.ringstream.ring.StageRunner} passes a parcel through its stage and on to the next; the builder
 * sends the tallies and the answers back to the head. A sealed stage is exported to the directory,
 * and then leaves the ring. All of it runs on the ring loop.
 */
package io.ringstream.ring;
