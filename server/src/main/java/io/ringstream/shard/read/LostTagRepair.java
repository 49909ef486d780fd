package io.ringstream.shard.read;

import static java.util.Objects.requireNonNull;

import io.ringstream.api.Job;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobAndAuditArchive;
import io.ringstream.metadata.JobRecord;
import io.ringstream.model.Chunk;
import io.ringstream.platform.rpc.RpcException;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Restores the tags that version 0.2.0 lost. Its purge left out the entry "7 keep" of {@link
 * MaterializedTags} if the link had been sent with a tag of that text. What later taggings then
 * made of such a link depends on when each replica purged. So what they stored is ignored, and all
 * taggings from 7 up to the upgrade are applied again, which gives every replica the same tags.
 *
 * <p>The repair is made at each read and is never stored, because the cuts that 0.2.0 has done must
 * go on seeing the tags as it left them.
 */
record LostTagRepair(ClusterMetadata metadata, JobAndAuditArchive archive, int shard) {

  /**
   * The links in their stored form, with those in {@code rows} as purges should have written them.
   *
   * @throws RpcException if it needs a job that this node's archive lacks for now
   */
  Chunk repaired(Chunk stored, long[] positions, BitSet rows) {
    int last = metadata.jobsEndedBeforeUpgrade();
    int first = last + 1;
    var storedTags = new MaterializedTags(stored);
    var affected = new BitSet();
    for (int number : storedTags.imitatedNumbers().headSet(last + 1)) {
      for (JobRecord tagging : taggings(number, number)) {
        BitSet imitating = storedTags.rowsThatImitate(number, tagOf(tagging));
        imitating.and(rows);
        affected.or(imitating);
        first = imitating.isEmpty() ? first : Math.min(first, number);
      }
    }
    if (affected.isEmpty()) {
      return stored;
    }
    Chunk links = MaterializedTags.remove(stored, affected, first, last);
    for (JobRecord tagging : taggings(first, last)) {
      links = tagged(links, positions, affected, tagging);
    }
    return links;
  }

  private Chunk tagged(Chunk links, long[] positions, BitSet among, JobRecord tagging) {
    String tag = tagOf(tagging);
    Chunk before =
        new MaterializedTags(links)
            .visibleAfter(tagging.number() - 1)
            .receivedByDefaultAt(metadata.upgradedMillis());
    BitSet rows = metadata.predicateOf(tagging.spec().formula()).matchesAmong(before, among);
    rows.and(MaterializedTags.rowsWhere(before, tags -> !tags.contains(tag)));
    rows.clear(ReadFilter.rowsBefore(positions, tagging.positions()[shard]), links.size());
    return MaterializedTags.add(links, rows, tagging.number(), tag);
  }

  /** The taggings among those ended jobs that have added their tag to any link. */
  private List<JobRecord> taggings(int first, int last) {
    int retired = metadata.retiredJobs();
    return Stream.concat(
            archive.taggings(first - 1, Math.min(last, retired)).stream(),
            metadata.jobs(Math.max(first - 1, retired), last).stream())
        .filter(job -> job.kind() == Job.Kind.TAGGING && ReadFilter.applies(job))
        .toList();
  }

  private static String tagOf(JobRecord tagging) {
    return requireNonNull(tagging.spec().tag());
  }
}
