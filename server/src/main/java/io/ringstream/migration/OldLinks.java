package io.ringstream.migration;

import com.dynatrace.hash4j.hashing.HashStream64;
import io.ringstream.model.Chunk;
import io.ringstream.model.StringDictionary;
import io.ringstream.shard.store.StoredChunk;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;

/** An unpacked chunk of a shard, with its tags in their stored form, and each row's position. */
record OldLinks(int shard, Chunk chunk, long[] positions) {
  static OldLinks of(int shard, StoredChunk stored) {
    return new OldLinks(shard, stored.chunk().unpack(), stored.positions());
  }

  OldLinks with(Chunk retagged) {
    return new OldLinks(shard, retagged, positions);
  }

  List<String> tagsOf(int row) {
    return chunk.tagSets().get(chunk.tagSet()[row]);
  }

  void addTo(HashStream64 digest) {
    for (int row = 0; row < positions.length; row++) {
      digest
          .putLong(positions[row])
          .putLong(chunk.timeMillis()[row])
          .putLong(chunk.receivedMillis()[row]);
      add(digest, chunk.names(), chunk.src()[row]);
      add(digest, chunk.names(), chunk.dst()[row]);
      add(digest, chunk.sensors(), chunk.sensor()[row]);
      add(digest, chunk.kinds(), chunk.kind()[row]);
      add(digest, chunk.senders(), chunk.sender()[row]);
      digest.putInt(tagsOf(row).size());
      tagsOf(row).forEach(digest::putString);
    }
  }

  private static void add(HashStream64 digest, StringDictionary words, int word) {
    digest
        .putInt(words.length(word))
        .putBytes(words.bytes(), words.start(word), words.length(word));
  }

  BitSet rowsAt(LongPredicate wanted) {
    var rows = new BitSet();
    for (int row = 0; row < positions.length; row++) {
      rows.set(row, wanted.test(positions[row]));
    }
    return rows;
  }
}
