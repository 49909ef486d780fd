package io.ringstream.shard.read;

import io.ringstream.model.Chunk;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.shard.store.PositionRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Asks a replica for the ends of the links that a generation sees in a span, from its start. */
public record FeedPairs(long generation, int shard, long from, long to, int maxLinks, long maxChars)
    implements RpcRequest<FeedPairs.Pairs> {
  private static final int SLICE_LINKS = 16_384;
  private static final long TURN_MILLIS = 20;

  /** {@code names} has the source and the destination of each link before {@code reached}. */
  public record Pairs(List<String> names, long reached) {}

  @Override
  public boolean bulk() {
    return true;
  }

  Pairs answer(GenerationLinks.Reader links, EventLoop clock) {
    var page = new Page(this);
    long untilMillis = clock.nowMillis() + TURN_MILLIS;
    long reached = from;
    do {
      var span = new PositionRange(reached, page.end);
      reached = links.read(generation, shard, span, SLICE_LINKS).filterInto(page::add).reached();
    } while (reached < page.end && clock.nowMillis() < untilMillis);
    return new Pairs(page.names, Math.min(reached, page.end));
  }

  private static final class Page {
    private final FeedPairs limits;
    private final List<String> names = new ArrayList<>();
    private long chars;

    /** Once the page is full, the first link that it lacks. */
    private long end;

    Page(FeedPairs limits) {
      this.limits = limits;
      this.end = limits.to();
    }

    void add(Chunk chunk, BitSet rows, long[] positions) {
      for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
        if (names.size() / 2 >= limits.maxLinks() || chars >= limits.maxChars()) {
          end = Math.min(end, positions[row]);
          return;
        }
        for (int name : new int[] {chunk.src()[row], chunk.dst()[row]}) {
          names.add(chunk.names().text(name));
          chars += names.getLast().length();
        }
      }
    }
  }
}
