package io.ringstream.query.links;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.query.groups.QuerySnapshot;
import java.nio.ByteBuffer;

/**
 * Where a listing of neighbours or links goes on. It holds the whole snapshot, so any node can
 * serve the next page.
 *
 * <pre>
 * watermark i64 | metadata version i64 | now i64 | waiting since i64 | stale u8 | unknown u8
 * | shards u16 | for each shard: end i64, position i64 | after (UTF-8)
 * </pre>
 *
 * @param nowMillis the value of {@code now} in the predicate, on every page
 * @param waitingSinceMillis for a sorted listing: when it began, or last had rows
 * @param unknown no link names the entity that was asked about
 * @param ends where each shard's links end at the watermark
 * @param positions for links in order of arrival: where each shard's next page starts
 * @param after for a sorted listing: the last key so far, or ""
 */
record LinkPageCursor(
    long watermark,
    long metadataVersion,
    long nowMillis,
    long waitingSinceMillis,
    boolean stale,
    boolean unknown,
    long[] ends,
    long[] positions,
    String after) {

  /** It is signed with the cursor, so that one of an earlier layout is refused. */
  static final String LAYOUT = "2";

  static LinkPageCursor first(QuerySnapshot at, long nowMillis, boolean unknown) {
    long[] ends = at.positions();
    return new LinkPageCursor(
        at.watermark(),
        at.metadataVersion(),
        nowMillis,
        nowMillis,
        at.stale(),
        unknown,
        ends,
        new long[ends.length],
        "");
  }

  LinkPageCursor at(long[] nextPositions) {
    return new LinkPageCursor(
        watermark,
        metadataVersion,
        nowMillis,
        waitingSinceMillis,
        stale,
        unknown,
        ends,
        nextPositions,
        after);
  }

  LinkPageCursor afterKey(String lastKey, long servedMillis) {
    return new LinkPageCursor(
        watermark,
        metadataVersion,
        nowMillis,
        servedMillis,
        stale,
        unknown,
        ends,
        positions,
        lastKey);
  }

  byte[] encode() {
    byte[] name = after.getBytes(UTF_8);
    var out = ByteBuffer.allocate(36 + 2 * Long.BYTES * ends.length + name.length);
    out.putLong(watermark).putLong(metadataVersion).putLong(nowMillis).putLong(waitingSinceMillis);
    out.put((byte) (stale ? 1 : 0)).put((byte) (unknown ? 1 : 0)).putChar((char) ends.length);
    for (int shard = 0; shard < ends.length; shard++) {
      out.putLong(ends[shard]).putLong(positions[shard]);
    }
    return out.put(name).array();
  }

  static LinkPageCursor decode(ByteBuffer in) {
    long watermark = in.getLong();
    long metadataVersion = in.getLong();
    long nowMillis = in.getLong();
    long waitingSinceMillis = in.getLong();
    boolean stale = in.get() != 0;
    boolean unknown = in.get() != 0;
    long[] ends = new long[in.getChar()];
    long[] positions = new long[ends.length];
    for (int shard = 0; shard < ends.length; shard++) {
      ends[shard] = in.getLong();
      positions[shard] = in.getLong();
    }
    String after = UTF_8.decode(in).toString();
    return new LinkPageCursor(
        watermark,
        metadataVersion,
        nowMillis,
        waitingSinceMillis,
        stale,
        unknown,
        ends,
        positions,
        after);
  }
}
