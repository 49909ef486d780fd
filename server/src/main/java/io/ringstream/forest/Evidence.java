package io.ringstream.forest;

import java.util.ArrayList;
import java.util.List;

/**
 * Reads members and paths out of a stage. Joins only add to what it reads, so it gives the same
 * result at any time after the watermark that is asked about, and need not ride the ring.
 */
public final class Evidence {
  private final int stage;
  private final Blocks blocks;
  private final History history;

  /** A tree link on a path, which crosses it from source to destination if {@code forward}. */
  public record Hop(long address, boolean forward) {}

  Evidence(int stage, Blocks blocks, History history) {
    this.stage = stage;
    this.blocks = blocks;
    this.history = history;
  }

  /** Breaks up this stage's portions, in order, as far as the first {@code limit} members reach. */
  public List<Portion> unfold(List<Portion> portions, int limit, boolean withSeams) {
    var unfolded = new ArrayList<Portion>();
    long members = 0;
    for (Portion portion : portions) {
      Portion rest = portion instanceof Portion.Inherited set ? claim(set) : portion;
      while (members < limit && rest instanceof Portion.Run run && run.stage() == stage) {
        Portion head = portionOf(run.block());
        unfolded.add(head);
        members += head.size();
        rest = null;
        if (run.size() > head.size()) {
          History.Join seam = history.join(blocks.joinNumber(run.block()));
          rest = new Portion.Run(stage, seam.next(), run.size() - head.size());
          if (withSeams) {
            unfolded.add(new Portion.Seam(seam.address()));
          }
        }
      }
      if (rest != null) {
        unfolded.add(rest);
        members += rest.size();
      }
    }
    return unfolded;
  }

  /** The first {@code limit} tree links on the way between two blocks of one set. */
  public List<Hop> path(int from, int to, int limit) {
    int fromDepth = depth(from);
    int toDepth = depth(to);
    int shared = Math.min(fromDepth, toDepth);
    int a = climb(from, fromDepth - shared);
    int b = climb(to, toDepth - shared);
    for (; a != b; shared--) {
      a = blocks.neighbour(a);
      b = blocks.neighbour(b);
    }
    int up = Math.min(fromDepth - shared, limit);
    int down = Math.min(toDepth - shared, limit - up);
    var hops = new Hop[up + down];
    for (int i = 0, at = from; i < up; i++, at = blocks.neighbour(at)) {
      hops[i] = hop(at, blocks.neighbour(at));
    }
    for (int i = down - 1, at = climb(to, toDepth - shared - down);
        i >= 0;
        i--, at = blocks.neighbour(at)) {
      hops[up + i] = hop(blocks.neighbour(at), at);
    }
    return List.of(hops);
  }

  /** The last stage that knows a label made its set, and is sealed. */
  private Portion claim(Portion.Inherited set) {
    int root = blocks.find(set.label().high(), set.label().low());
    return root == Blocks.NONE ? set : new Portion.Run(stage, blocks.first(root), set.size());
  }

  private Portion portionOf(int block) {
    long origin = history.origin(block);
    return origin >= 0
        ? new Portion.Entity(origin)
        : new Portion.Inherited(new Label(blocks.high(block), blocks.low(block)), -origin);
  }

  /** The link between two neighbours is the join that first put them in one set. */
  private Hop hop(int from, int to) {
    int a = from;
    int b = to;
    while (true) {
      boolean climbA = blocks.joinNumber(a) < blocks.joinNumber(b);
      History.Join join = history.join(blocks.joinNumber(climbA ? a : b));
      if ((join.src() == from && join.dst() == to) || (join.src() == to && join.dst() == from)) {
        return new Hop(join.address(), join.src() == from);
      }
      a = climbA ? join.root() : a;
      b = climbA ? b : join.root();
    }
  }

  private int depth(int block) {
    int depth = 0;
    for (int at = block; !blocks.isRoot(at); at = blocks.neighbour(at)) {
      depth++;
    }
    return depth;
  }

  private int climb(int block, int steps) {
    int at = block;
    for (int i = 0; i < steps; i++) {
      at = blocks.neighbour(at);
    }
    return at;
  }
}
