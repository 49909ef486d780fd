package io.ringstream.shard.scan;

import io.ringstream.model.StringDictionary;
import io.ringstream.shard.index.NameHashSet;
import io.ringstream.shard.read.WatermarkLinkReader.Rows;
import io.ringstream.shard.scan.ScanMessages.MeasureHubs;
import io.ringstream.shard.scan.ScanMessages.MeasuredHubs;
import java.util.Arrays;
import java.util.List;

/** Serves {@link MeasureHubs}. */
final class MeasureHubsTask implements ScanTask<MeasuredHubs> {
  private final NameFingerprints fingerprints;
  private final NameHashSet names;
  private final LinkSample sample;
  private final long[] links;
  private final List<DistinctSketch> sketches;
  private long sampledLinks;

  MeasureHubsTask(ScopedLinkSource source, MeasureHubs request) {
    fingerprints = new NameFingerprints(source);
    names = source.table(request.names());
    sample = new LinkSample(source);
    links = new long[names.size()];
    sketches = request.names().stream().map(_ -> new DistinctSketch(request.sketchSize())).toList();
  }

  @Override
  public boolean isDone() {
    return sample.isDone();
  }

  @Override
  public void step() {
    sample.step(this::count);
  }

  @Override
  public MeasuredHubs result() {
    return new MeasuredHubs(
        Arrays.stream(links).map(sample::scaleUp).toArray(),
        sketches.stream().map(DistinctSketch::values).toList(),
        sampledLinks,
        isDone());
  }

  private void count(Rows rows) {
    StringDictionary words = rows.chunk().names();
    sampledLinks += rows.rows().cardinality();
    LinkScan.forEachEnd(
        rows,
        names,
        (_, name, other) -> {
          links[name]++;
          sketches.get(name).add(fingerprints.of(words, other));
        });
  }
}
