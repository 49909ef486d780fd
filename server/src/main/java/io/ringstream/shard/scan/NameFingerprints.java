package io.ringstream.shard.scan;

import io.ringstream.model.Label;
import io.ringstream.model.NameHasher;
import io.ringstream.model.StringDictionary;

/** Keyed 64-bit hashes that stand for names where hubs are counted. They agree on all replicas. */
final class NameFingerprints {
  private final NameHasher hasher;
  private final long[] label = new long[2];

  NameFingerprints(ScopedLinkSource source) {
    hasher = new NameHasher(new Label(source.reader().seed(), 0));
  }

  long of(StringDictionary names, int word) {
    hasher.write(names.bytes(), names.start(word), names.end(word), label, 0);
    return label[0];
  }
}
