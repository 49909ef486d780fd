package io.ringstream.admin.backup;

import com.google.common.base.Utf8;
import io.ringstream.api.Code;
import io.ringstream.api.Link;
import io.ringstream.api.Refusal;
import io.ringstream.model.Chunk;
import io.ringstream.model.ChunkMerger;
import io.ringstream.model.PackedChunk;
import io.ringstream.model.StringDictionary;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.codec.StoredFormat;
import java.util.List;

/** The data of a backup's page: a version and packed chunks, as CBOR. */
final class BackupPageCodec {
  private static final int VERSION = 2;
  private static final int MAX_LINKS = 1 << 18;
  private static final int MAX_PACKED_BYTES = 24 << 20;

  /** Taggings add to what a sender may give a link, but a chunk must still hold it. */
  private static final int MAX_TAGS = 1_000;

  @StoredFormat
  private record Data(int version, List<PackedChunk> chunks) {}

  private BackupPageCodec() {}

  static byte[] encode(List<PackedChunk> chunks) {
    return CborCodec.encode(new Data(VERSION, chunks));
  }

  /**
   * The links are packed afresh, so that no bytes of a client's making ever reach a shard. They
   * keep their sender and arrival, which is why only an admin may restore.
   *
   * @param nowMillis the arrival of links from a backup of version 1, which records none
   */
  static List<PackedChunk> decode(byte[] bytes, long nowMillis) {
    try {
      Data data = CborCodec.decodeStored(bytes, Data.class);
      if (data.version() > VERSION) {
        throw new Refusal(
            Code.INVALID_REQUEST, "A later release made this backup: restore it into that one.");
      }
      require(data.chunks().stream().mapToLong(PackedChunk::links).sum() <= MAX_LINKS);
      var links = new ChunkMerger();
      data.chunks().forEach(chunk -> add(chunk.unpack().receivedByDefaultAt(nowMillis), links));
      return links.finish();
    } catch (Refusal refusal) {
      throw refusal;
    } catch (RuntimeException malformed) {
      throw new Refusal(Code.INVALID_REQUEST, "The body is not a page of a backup.");
    }
  }

  private static void add(Chunk chunk, ChunkMerger links) {
    requireWords(chunk.names(), 1, Link.MAX_NAME_BYTES);
    requireWords(chunk.sensors(), 0, Link.MAX_SENSOR_BYTES);
    requireWords(chunk.kinds(), 0, Link.MAX_KIND_BYTES);
    requireWords(chunk.senders(), 0, Link.MAX_SENDER_BYTES);
    for (List<String> tags : chunk.tagSets()) {
      require(tags.size() <= MAX_TAGS);
      tags.forEach(tag -> require(Utf8.encodedLength(tag) <= Link.MAX_TAG_BYTES));
    }
    for (int row = 0; row < chunk.size(); row++) {
      requireTime(chunk.timeMillis()[row]);
      requireTime(chunk.receivedMillis()[row]);
      links.add(chunk, row);
      require(links.packedBytes() <= MAX_PACKED_BYTES);
    }
  }

  private static void requireTime(long millis) {
    require(millis >= Link.MIN_TIME_MILLIS && millis <= Link.MAX_TIME_MILLIS);
  }

  private static void requireWords(StringDictionary words, int minBytes, int maxBytes) {
    for (int word = 0; word < words.size(); word++) {
      int bytes = words.length(word);
      require(
          bytes >= minBytes
              && bytes <= maxBytes
              && Utf8.isWellFormed(words.bytes(), words.start(word), bytes));
    }
  }

  private static void require(boolean sound) {
    if (!sound) {
      throw new IllegalArgumentException();
    }
  }
}
