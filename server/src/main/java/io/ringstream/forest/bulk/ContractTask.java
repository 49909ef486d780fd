package io.ringstream.forest.bulk;

import io.ringstream.forest.bulk.CycleFilter.Outcome;
import java.util.BitSet;

/**
 * The first step, at a shard. It drops the links that it knows to close a cycle. Any other is sent
 * as a <i>sighting</i> to the home of one end, by preference one that is new to the shard, and
 * <i>pins</i> the other end.
 */
public final class ContractTask implements LinkTask {
  private static final int MAX_STRANGENESS = 4096;

  private final TaskContext context;
  private final CycleFilter filter;
  private final RecordSender sightings;
  private final RecordSender pins;
  private final EdgeBuffer links = new EdgeBuffer();

  /**
   * It is high while most links join two unknown names. Usually the source is pinned, as the
   * likelier hub. But that would pin every name of a chain, where pinning the smaller end leaves a
   * third as leaves.
   */
  private int strangeness;

  public ContractTask(BuildSpec spec, ShardPart part, TaskOutput output) {
    context = new TaskContext(spec, part.shard(), output);
    // Names that are seen only once need no room, and fresh memory costs page faults.
    filter = new CycleFilter(context, spec.memoryBytes(), part.length() / 2);
    sightings = context.newSender(Channel.SIGHTINGS);
    pins = context.newSender(Channel.PINS);
  }

  @Override
  public void add(HashedChunk chunk, BitSet rows) {
    chunk.hashNamesOf(rows);
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      int src = chunk.src[row];
      int dst = chunk.dst[row];

      long link = LinkEnd.source(context.task, chunk.positions[row]);
      if (links.add(chunk.low(src), chunk.high(src), link, chunk.low(dst), chunk.high(dst))) {
        links.drain(filter.cache, this::addLink);
      }
    }
  }

  @Override
  public TaskSummary finish() {
    links.drain(filter.cache, this::addLink);
    context.flush();
    return TaskSummary.NONE;
  }

  @Override
  public void close() {
    context.close();
  }

  private void addLink(long srcLow, long srcHigh, long link, long dstLow, long dstHigh) {
    if (srcLow == dstLow && srcHigh == dstHigh) {
      filter.addName(srcLow, srcHigh);
      pin(srcLow, srcHigh, link);
      return;
    }
    Outcome outcome = filter.add(srcLow, srcHigh, dstLow, dstHigh);
    strangeness =
        Math.clamp(strangeness + (outcome == Outcome.NEITHER_KNOWN ? 1L : -2L), 0, MAX_STRANGENESS);
    if (outcome == Outcome.SECOND_KNOWN
        || (outcome == Outcome.NEITHER_KNOWN
            && strangeness > MAX_STRANGENESS / 2
            && dstHigh < srcHigh)) {
      send(srcLow, srcHigh, link, dstLow, dstHigh);
    } else if (outcome != Outcome.CYCLE) {
      send(dstLow, dstHigh, LinkEnd.opposite(link), srcLow, srcHigh);
    }
  }

  private void send(long low, long high, long link, long otherLow, long otherHigh) {
    sightings.send(context.home(low), low, high, link, otherLow, otherHigh);
    pin(otherLow, otherHigh, LinkEnd.opposite(link));
  }

  private void pin(long low, long high, long link) {
    if (filter.cache.mark(low, high)) {
      pins.send(context.home(low), low, high, link);
    }
  }
}
