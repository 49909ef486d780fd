package io.ringstream.controller.state;

import io.ringstream.metadata.JobRecord;

/**
 * Both rings stop at a watermark, and the next one is reserved for a job that is about to take
 * effect. Batches go on getting later watermarks, but nothing is answered at those until the job
 * has taken the reserved one or left it empty. The freeze is committed, so that no other leader can
 * lead a ring past it unawares.
 *
 * @param generation the one that the job or a view's refresh has built. A tagging that needs none
 *     has minus its number.
 * @param positions the shards' at that watermark
 */
public record RingFreeze(long generation, long watermark, long[] positions) {
  public static long ownerOf(JobRecord tagging) {
    return -tagging.number();
  }
}
