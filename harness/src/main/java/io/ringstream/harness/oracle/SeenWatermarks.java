package io.ringstream.harness.oracle;

import io.ringstream.harness.history.Exchange;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The highest watermark that any client had been given by each moment. */
final class SeenWatermarks {
  /** Only the sightings that set a record, so the watermarks rise with the times. */
  private final NavigableMap<Long, Long> records = new TreeMap<>();

  void add(Exchange exchange, long watermark) {
    long nanos = exchange.receivedNanos();
    if (watermark > highestBefore(nanos + 1)) {
      records.put(nanos, watermark);
      for (Map.Entry<Long, Long> later = records.higherEntry(nanos);
          later != null && later.getValue() <= watermark;
          later = records.higherEntry(nanos)) {
        records.remove(later.getKey());
      }
    }
  }

  /** -1 if there was none. */
  long highestBefore(long nanos) {
    Map.Entry<Long, Long> last = records.lowerEntry(nanos);
    return last == null ? -1 : last.getValue();
  }
}
