package io.ringstream.shard.query;

import io.ringstream.link.Dictionary;
import io.ringstream.shard.SnapshotReader.Rows;
import io.ringstream.shard.index.NameTable;
import io.ringstream.shard.query.ScanMessages.MeasureHubs;
import io.ringstream.shard.query.ScanMessages.MeasuredHubs;
import java.util.Arrays;
import java.util.List;

/** Serves {@link MeasureHubs}. */
final class MeasureHubsTask implements ScanTask<MeasuredHubs> {
  private final long seed;
  private final NameTable names;
  private final LinkSample sample;
  private final long[] links;
  private final List<DistinctSketch> sketches;
  private long sampledLinks;

  MeasureHubsTask(LinkSource source, MeasureHubs request) {
    seed = source.reader().seed();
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
    Dictionary words = rows.chunk().names();
    sampledLinks += rows.rows().cardinality();
    LinkScan.forEachEnd(
        rows,
        names,
        (_, name, other) -> {
          links[name]++;
          sketches
              .get(name)
              .add(NameTable.hash(seed, words.bytes(), words.start(other), words.end(other)));
        });
  }
}
