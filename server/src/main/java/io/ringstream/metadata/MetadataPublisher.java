package io.ringstream.metadata;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Makes the {@link MetadataNews} of one active controller. A member that has a recent version from
 * it gets only the changes since then. Each reply is encoded once, however many nodes get it.
 */
public final class MetadataPublisher {
  static final int MAX_VERSIONS = 32;

  /** Changes that are larger may not fit a message, whereas the whole can be sent in pages. */
  private static final int MAX_CHANGE_BYTES = 256 * 1024;

  private static final int MAX_WHOLES = 2;

  /** The versions that members have been given. They share nearly all their memory. */
  private final TreeMap<Long, ClusterMetadata> published = new TreeMap<>();

  private final Map<Long, MetadataNews> changesFrom = new HashMap<>();
  private final Map<Integer, MetadataNews> wholeAfterJobs = new HashMap<>();
  private long source = MetadataNews.NO_SOURCE;

  /**
   * What a node has.
   *
   * @param source see {@link MetadataNews#source}
   * @param endedJobs see {@link MetadataCache#endedJobs}
   */
  public record Copy(int node, long source, long version, int endedJobs) {}

  /**
   * What leads from that copy to {@code newest}.
   *
   * @param history differs between any two histories that could give a version different contents
   */
  public MetadataNews newsFor(Copy copy, ClusterMetadata newest, long history) {
    if (newest.membership().member(copy.node()).isEmpty()) {
      return MetadataNews.whole(
          MetadataNews.NO_SOURCE, MetadataUpdate.pageFor(copy.node(), newest, copy.endedJobs()));
    }
    publish(newest, history);
    ClusterMetadata known = published.get(copy.version());
    if (known != null && copy.source() == source && source != MetadataNews.NO_SOURCE) {
      MetadataNews changes =
          changesFrom.computeIfAbsent(
              copy.version(), _ -> MetadataNews.between(source, known, newest));
      if (changes.encoded().length <= MAX_CHANGE_BYTES) {
        return changes;
      }
      published.remove(copy.version());
      changesFrom.remove(copy.version());
    }
    if (wholeAfterJobs.size() == MAX_WHOLES && !wholeAfterJobs.containsKey(copy.endedJobs())) {
      wholeAfterJobs.clear();
    }
    return wholeAfterJobs.computeIfAbsent(
        copy.endedJobs(), jobs -> MetadataNews.whole(source, MetadataUpdate.page(newest, jobs)));
  }

  private void publish(ClusterMetadata newest, long history) {
    if (history != source) {
      source = history;
      published.clear();
    }
    if (published.put(newest.version(), newest) == null) {
      changesFrom.clear();
      wholeAfterJobs.clear();
      if (published.size() > MAX_VERSIONS) {
        published.pollFirstEntry();
      }
    }
  }
}
