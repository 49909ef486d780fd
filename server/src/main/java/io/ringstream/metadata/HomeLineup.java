package io.ringstream.metadata;

import io.ringstream.metadata.HomeAssignment.Host;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The nodes that keep each partition's new names. The head changes it between rounds, and the
 * metadata has the version that it last reported.
 *
 * @param version counts from 0 in each ring epoch
 * @param partitions for each, its home and then its standby, if it has one
 */
public record HomeLineup(long version, List<List<Copy>> partitions) {
  /** That host has had every bind of the partition, from the start of that era on. */
  public record Copy(Host host, int firstEra) {
    public int node() {
      return host.node();
    }

    /** Whether the directory has all that the copy lacks, so that it can serve. */
    public boolean isWhole(int retired) {
      return firstEra <= retired;
    }
  }

  /** The lineup with which a ring epoch begins. */
  public static HomeLineup first(List<List<Host>> hosts, int era) {
    return new HomeLineup(
        0,
        hosts.stream()
            .map(pair -> pair.stream().map(host -> new Copy(host, era)).toList())
            .toList());
  }

  public Copy home(int partition) {
    return partitions.get(partition).getFirst();
  }

  public Optional<Copy> standby(int partition) {
    return partitions.get(partition).stream().skip(1).findFirst();
  }

  public List<Host> hosts() {
    return partitions.stream().flatMap(List::stream).map(Copy::host).distinct().toList();
  }

  /** The partitions of which that host has all names of that era. */
  public List<Integer> partitionsOf(Host host, int era) {
    return IntStream.range(0, partitions.size())
        .filter(
            partition ->
                partitions.get(partition).stream()
                    .anyMatch(copy -> copy.host().equals(host) && copy.firstEra() <= era))
        .boxed()
        .toList();
  }
}
