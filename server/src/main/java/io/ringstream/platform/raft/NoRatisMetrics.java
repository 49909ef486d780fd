package io.ringstream.platform.raft;

import io.ringstream.platform.disk.DiskCalls;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.ratis.metrics.LongCounter;
import org.apache.ratis.metrics.MetricRegistries;
import org.apache.ratis.metrics.MetricRegistryInfo;
import org.apache.ratis.metrics.RatisMetricRegistry;
import org.apache.ratis.metrics.Timekeeper;
import org.apache.ratis.server.metrics.SegmentedRaftLogMetrics;
import org.apache.ratis.util.TimeDuration;

/**
 * A no-op metrics library for Ratis, which requires one and finds it as a service. The default
 * keeps a dozen sampled timers for each entry, and nobody reads them; this one keeps nothing.
 *
 * <p>The timers around the reads, writes and syncs of a log are the only sign that Ratis gives of
 * those, so they are passed on to {@link DiskCalls}.
 */
public final class NoRatisMetrics extends MetricRegistries {
  private static final String LOG_TASK_TIMERS =
      SegmentedRaftLogMetrics.RAFT_LOG_TASK_EXECUTION_TIME.formatted("");

  private record Registry(MetricRegistryInfo getMetricRegistryInfo)
      implements RatisMetricRegistry, LongCounter {
    @Override
    public Timekeeper timer(String name) {
      if (!name.endsWith(LOG_TASK_TIMERS)
          && !name.equals(SegmentedRaftLogMetrics.RAFT_LOG_READ_ENTRY_LATENCY)) {
        return () -> () -> 0;
      }
      return () -> {
        DiskCalls.Call call = DiskCalls.begin();
        return () -> {
          call.close();
          return 0;
        };
      };
    }

    @Override
    public LongCounter counter(String name) {
      return this;
    }

    @Override
    public boolean remove(String name) {
      return true;
    }

    @Override
    public <T> void gauge(String name, Supplier<Supplier<T>> gauge) {}

    @Override
    public void inc(long count) {}

    @Override
    public void dec(long count) {}

    @Override
    public long getCount() {
      return 0;
    }
  }

  @Override
  public RatisMetricRegistry create(MetricRegistryInfo info) {
    return new Registry(info);
  }

  @Override
  public boolean remove(MetricRegistryInfo info) {
    return true;
  }

  @Override
  public Optional<RatisMetricRegistry> get(MetricRegistryInfo info) {
    return Optional.of(create(info));
  }

  @Override
  public Set<MetricRegistryInfo> getMetricRegistryInfos() {
    return Set.of();
  }

  @Override
  public Collection<RatisMetricRegistry> getMetricRegistries() {
    return List.of();
  }

  @Override
  public void clear() {}

  @Override
  public void addReporterRegistration(
      Consumer<RatisMetricRegistry> start, Consumer<RatisMetricRegistry> stop) {}

  @Override
  public void enableJmxReporter() {}

  @Override
  public void enableConsoleReporter(TimeDuration every) {}
}
