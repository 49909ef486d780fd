package io.ringstream.query.groups;

import io.ringstream.api.Answer;
import java.util.List;

/**
 * A watermark at which a question may be answered from the stored links.
 *
 * @param metadataVersion a metadata version of this version or later has every job that is in
 *     effect there
 * @param positions for each shard, where its links end at that watermark
 * @param entities the groups of the names that were asked about, in the same order
 */
public record QuerySnapshot(
    long watermark,
    boolean stale,
    List<String> mutes,
    long metadataVersion,
    long[] positions,
    List<Answer.Entity> entities) {}
