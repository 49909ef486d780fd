package io.ringstream.ingest.format.logs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A place in a record that some path of a {@link LogSchema} reaches. */
final class SchemaStep {
  /** So sparse that most keys which are not wanted meet an empty bucket. */
  private static final int BUCKETS_PER_KEY = 8;

  private record Key(byte[] bytes, SchemaStep step, @Nullable Key next) {}

  int slot = LogSchema.UNWANTED;

  /** Not empty if the objects here are headers, of which these are wanted. */
  Set<String> headerNames = Set.of();

  private final Map<String, SchemaStep> byText = new HashMap<>();
  private @Nullable Key[] byBytes = new Key[1];

  @Nullable SchemaStep next(String key) {
    return byText.get(key);
  }

  @Nullable SchemaStep next(byte[] bytes, int from, int to) {
    for (Key key = byBytes[bucket(bytes, from, to)]; key != null; key = key.next()) {
      if (Arrays.equals(key.bytes(), 0, key.bytes().length, bytes, from, to)) {
        return key.step();
      }
    }
    return null;
  }

  void add(String key, SchemaStep step) {
    if (byText.put(key, step) == step) {
      return;
    }
    byBytes = new Key[Integer.highestOneBit(BUCKETS_PER_KEY * byText.size())];
    byText.forEach(
        (text, reached) -> {
          byte[] bytes = text.getBytes(UTF_8);
          int bucket = bucket(bytes, 0, bytes.length);
          byBytes[bucket] = new Key(bytes, reached, byBytes[bucket]);
        });
  }

  boolean wantsValue() {
    return slot != LogSchema.UNWANTED && headerNames.isEmpty();
  }

  /** In a column of numbers that has a gap, pandas writes the port 88 as 88.0. */
  void addNumber(String text, LogFieldValues into) {
    into.add(slot, text.endsWith(".0") ? text.substring(0, text.length() - ".0".length()) : text);
  }

  /** A record cannot make a bucket longer, so the length and three bytes are enough. */
  private int bucket(byte[] bytes, int from, int to) {
    int length = to - from;
    int mixed =
        length == 0
            ? 0
            : length ^ bytes[from] << 8 ^ bytes[from + length / 2] << 16 ^ bytes[to - 1] << 24;
    return Integer.rotateLeft(mixed * 0x9e3779b9, 12) & (byBytes.length - 1);
  }
}
