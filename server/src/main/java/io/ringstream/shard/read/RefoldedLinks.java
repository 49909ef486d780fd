package io.ringstream.shard.read;

import io.ringstream.api.Job;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.JobQueue;
import io.ringstream.metadata.JobRecord;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.eval.LinkPredicate;
import java.util.BitSet;
import java.util.List;

/** What a build takes from the links that an earlier table of pairs already covers. */
record RefoldedLinks(ForestGeneration generation, LinkPredicate reach, List<JobRecord> cuts) {
  static RefoldedLinks of(ClusterMetadata metadata, ForestGeneration generation, Formula reach) {
    return new RefoldedLinks(
        generation,
        LinkPredicate.of(reach),
        new JobQueue(metadata)
            .waitingFor(generation).stream().filter(job -> job.kind() == Job.Kind.CUT).toList());
  }

  /** The table has kept the entries of all others. */
  BitSet among(ReadFilter.Filtered filtered, BitSet rows) {
    return rows.isEmpty() ? rows : reach.matchesAmong(filtered.chunk(), rows);
  }

  long dropped(JobMatchCounts counts) {
    return cuts.stream().mapToLong(cut -> counts.of(cut, generation).dropped()).sum();
  }
}
