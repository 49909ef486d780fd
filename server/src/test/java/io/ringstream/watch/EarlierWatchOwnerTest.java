package io.ringstream.watch;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.platform.codec.CborCodec;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A watch that was stored without an owner belongs to the token that last set it. */
class EarlierWatchOwnerTest {
  @Test
  void inTheLog() {
    var put = new WatchLogRecord.Put("feed", null, "ann", 0, "kim");

    assertThat(put.owner()).isEqualTo("kim");
    assertThat(readWithoutOwner(put, WatchLogRecord.Put.class).owner()).isEqualTo("ann");
  }

  @Test
  void inASnapshot() {
    var lists = new WatchLists(PackedNameList.of(List.of("host:a")), null);
    var watch =
        new StoredWatch(
            "feed",
            1,
            lists,
            null,
            "ann",
            0,
            new long[0],
            0,
            0,
            LinkProgress.from(0),
            "kim",
            0,
            null);

    assertThat(watch.owner()).isEqualTo("kim");
    assertThat(readWithoutOwner(watch, StoredWatch.class).owner()).isEqualTo("ann");
  }

  private static <T> T readWithoutOwner(T value, Class<T> type) {
    Map<?, ?> fields = CborCodec.decode(CborCodec.encode(value), Map.class);
    assertThat(fields.remove("owner")).isNotNull();
    return CborCodec.decode(CborCodec.encode(fields), type);
  }
}
