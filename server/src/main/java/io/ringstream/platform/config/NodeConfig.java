package io.ringstream.platform.config;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's configuration.
 *
 * @param file where these settings were read, and will be read again at the next start
 * @param cluster a name that all members share, and no other cluster
 * @param members this node, and the others that it knows of; at the first start, the founders
 * @param zone the machines that can fail together with this one, or the empty string
 * @param listen the address to bind
 * @param replaceAfter how long a member may stay away before its replicas are made again elsewhere
 * @param scrubEvery how often all files are read, to find damage before they are needed
 * @param foldEvery the least time from one build to a fold of new links into the table of pairs, or
 *     null if builds keep no table. Only the active controller's counts.
 * @param diskLimitBytes the most that the data folder may take, if that is less than its disk
 * @param diskTrust what the operator says of this disk
 */
public record NodeConfig(
    Path file,
    String cluster,
    int id,
    List<NodeAddress> members,
    String zone,
    String listen,
    Path data,
    MemoryBudget budget,
    CoreBudget cores,
    Duration replaceAfter,
    Duration scrubEvery,
    @Nullable Duration foldEvery,
    long diskLimitBytes,
    DiskTrust.Stated diskTrust,
    SecurityConfig security) {

  /** Whether the operator vouches for this disk, so that it may vote although peers are gone. */
  public boolean trustDisk() {
    return diskTrust.trust() != DiskTrust.NONE;
  }

  /** Whether the operator also gives up what this disk is known to lack. */
  public boolean acceptsLoss() {
    return diskTrust.trust() == DiskTrust.DESPITE_LOSS;
  }

  public NodeConfig with(DiskTrust.Stated trust) {
    return new NodeConfig(
        file,
        cluster,
        id,
        members,
        zone,
        listen,
        data,
        budget,
        cores,
        replaceAfter,
        scrubEvery,
        foldEvery,
        diskLimitBytes,
        trust,
        security);
  }

  public NodeAddress self() {
    return members.stream().filter(member -> member.id() == id).findFirst().orElseThrow();
  }
}
