package io.ringstream.shard.index;

import io.ringstream.shard.store.PositionRange;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Which links one file of a run covers, and how many of them each bucket had. Links are only ever
 * dropped, so a bucket whose count still holds has lost none.
 *
 * <pre>
 * stretches i32 | for each: from i64, to i64, late before i64 | links in each bucket u16 ...
 * </pre>
 */
record LinkCounts(List<Stretch> stretches, char[] perBucket) {

  /** Positions in which the links before that time are in the late file. */
  record Stretch(PositionRange span, long lateBeforeMillis) {}

  /** For a run of an earlier release, which has no counts: every position may have had a link. */
  static LinkCounts full(IndexRun run) {
    char[] counts = new char[run.buckets()];
    for (int bucket = 0; bucket < counts.length; bucket++) {
      counts[bucket] = (char) run.positionsOf(bucket, bucket + 1).length();
    }
    return new LinkCounts(List.of(new Stretch(run.span(), Long.MIN_VALUE)), counts);
  }

  /** The counts of adjacent runs, for the run into which they are merged. */
  static LinkCounts merged(IndexRun run, List<LinkCounts> parts) {
    var stretches = new ArrayList<Stretch>();
    char[] counts = new char[run.buckets()];
    for (LinkCounts part : parts) {
      int first = run.bucketOf(part.stretches.getFirst().span().from());
      for (int bucket = 0; bucket < part.perBucket.length; bucket++) {
        counts[first + bucket] = (char) (counts[first + bucket] + part.perBucket[bucket]);
      }
      for (Stretch next : part.stretches) {
        boolean continues =
            !stretches.isEmpty()
                && stretches.getLast().lateBeforeMillis() == next.lateBeforeMillis();
        long from = (continues ? stretches.removeLast() : next).span().from();
        stretches.add(
            new Stretch(new PositionRange(from, next.span().to()), next.lateBeforeMillis()));
      }
    }
    return new LinkCounts(stretches, counts);
  }

  long total() {
    return CharBuffer.wrap(perBucket).chars().asLongStream().sum();
  }

  LinkCounts withoutLinks() {
    return new LinkCounts(stretches, new char[perBucket.length]);
  }

  static LinkCounts fromBytes(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    var stretches = new ArrayList<Stretch>();
    for (int left = in.getInt(); left > 0; left--) {
      stretches.add(new Stretch(new PositionRange(in.getLong(), in.getLong()), in.getLong()));
    }
    char[] counts = new char[in.remaining() / Character.BYTES];
    in.asCharBuffer().get(counts);
    return new LinkCounts(stretches, counts);
  }

  byte[] toBytes() {
    ByteBuffer out =
        ByteBuffer.allocate(
            Integer.BYTES + 3 * Long.BYTES * stretches.size() + Character.BYTES * perBucket.length);
    out.putInt(stretches.size());
    for (Stretch stretch : stretches) {
      out.putLong(stretch.span().from()).putLong(stretch.span().to());
      out.putLong(stretch.lateBeforeMillis());
    }
    out.asCharBuffer().put(perBucket);
    return out.array();
  }
}
