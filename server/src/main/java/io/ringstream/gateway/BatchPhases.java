package io.ringstream.gateway;

import io.ringstream.model.BatchTimeline;
import io.ringstream.model.BatchTimeline.Phase;
import io.ringstream.platform.metrics.Counters;
import io.ringstream.platform.metrics.Metric;
import io.ringstream.platform.metrics.ServerTiming;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.DoubleConsumer;

/** Shows where the time of each acknowledged batch went, in metrics and in its reply. */
final class BatchPhases {
  private final Map<Phase, DoubleConsumer> histograms = new EnumMap<>(Phase.class);

  BatchPhases(Counters counters) {
    for (Phase phase : Phase.values()) {
      histograms.put(phase, counters.histogram(Metric.ACKNOWLEDGEMENT_PHASE_SECONDS, phase));
    }
  }

  ServerTiming record(BatchTimeline timeline, long uploadMillis, long totalMillis) {
    timeline.set(Phase.UPLOAD, uploadMillis);
    timeline.setToRest(Phase.PARSE, totalMillis);
    var header = new ServerTiming(totalMillis);
    histograms.forEach(
        (phase, seconds) -> {
          seconds.accept(timeline.millis(phase) / 1e3);
          header.add(phase, timeline.millis(phase));
        });
    return header;
  }
}
