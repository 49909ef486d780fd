package io.ringstream.metadata;

import org.jspecify.annotations.Nullable;

/**
 * A view's definition. Its generations are in {@link ClusterMetadata#forests}, under the same id.
 *
 * @param newest what its next generation will select
 * @param shares of the {@link ViewMemory}
 * @param pausedForJobs the disks had no room for it, so it is not built until this many jobs have
 *     settled
 */
public record StoredView(
    String where,
    @Nullable Long refreshSeconds,
    String by,
    long createdMillis,
    ViewSelection newest,
    int shares,
    int pausedForJobs,
    @Nullable String failure) {

  public boolean isPaused(ClusterMetadata metadata) {
    return pausedForJobs > 0 && metadata.settledJobs() < pausedForJobs;
  }

  public boolean isDueForRefresh(long nowMillis) {
    return failure == null
        && refreshSeconds != null
        && nowMillis - newest.nowMillis() >= refreshSeconds * 1_000;
  }

  public StoredView with(ViewSelection later) {
    return new StoredView(
        where, refreshSeconds, by, createdMillis, later, shares, pausedForJobs, failure);
  }

  public StoredView withShares(int count) {
    return new StoredView(
        where, refreshSeconds, by, createdMillis, newest, count, pausedForJobs, failure);
  }

  public StoredView pausedFor(int jobs) {
    return new StoredView(where, refreshSeconds, by, createdMillis, newest, shares, jobs, failure);
  }

  public StoredView failed(String reason) {
    return new StoredView(where, refreshSeconds, by, createdMillis, newest, 0, 0, reason);
  }
}
