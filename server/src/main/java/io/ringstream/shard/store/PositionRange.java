package io.ringstream.shard.store;

/** The positions from {@code from} up to, but not including, {@code to}. */
public record PositionRange(long from, long to) {
  public PositionRange {
    if (from < 0 || to < from) {
      throw new IllegalArgumentException("Not a span: [" + from + ", " + to + ")");
    }
  }

  public long length() {
    return to - from;
  }

  public boolean contains(long position) {
    return from <= position && position < to;
  }

  public boolean covers(PositionRange other) {
    return from <= other.from && other.to <= to;
  }

  public boolean overlaps(PositionRange other) {
    return Math.max(from, other.from) < Math.min(to, other.to);
  }

  /** The part that lies in {@code other}, which must overlap this range. */
  public PositionRange within(PositionRange other) {
    return new PositionRange(Math.max(from, other.from), Math.min(to, other.to));
  }

  @Override
  public String toString() {
    return "[" + from + ", " + to + ")";
  }
}
