package io.ringstream.ingest;

import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import java.util.Arrays;
import java.util.OptionalInt;

/**
 * Chooses the node through which a small batch reaches its shard. The nodes stand in a square. A
 * gateway sends along its row, to the column of the batch's shard, and that node sends the whole
 * row's batches on. On 64 nodes each then sends 15 messages a beat, and not up to 63.
 *
 * <p>Gateways need not agree on the square: any node relays, and a difference costs only messages.
 */
final class RelayGrid {
  /** With fewer, two hops take nearly as many messages as one does. */
  static final int MIN_NODES = 25;

  /** With fewer batches for each column in a beat, sending each by itself is as cheap. */
  private static final int MIN_BATCHES_PER_COLUMN = 3;

  private final int[] row;

  /** {@code nodes} are those that may relay, in order. */
  RelayGrid(int[] nodes, int self) {
    if (nodes.length < MIN_NODES) {
      row = new int[0];
      return;
    }
    int columns = (int) Math.round(Math.sqrt(nodes.length));
    int place = Arrays.binarySearch(nodes, self);
    int rows = nodes.length / columns;
    int first = (place >= 0 && place / columns < rows ? place / columns : self % rows) * columns;
    row = Arrays.copyOfRange(nodes, first, first + columns);
  }

  static RelayGrid of(MetadataCache cache, int self) {
    ClusterMetadata metadata = cache.metadata();
    return new RelayGrid(
        cache.ready().stream()
            .filter(node -> !metadata.membership().isSlow(node) && !metadata.isSpared(node))
            .mapToInt(node -> node)
            .sorted()
            .toArray(),
        self);
  }

  /** Empty if the batch, one of so many in its beat, should go straight to its shard. */
  OptionalInt relayTo(int shard, int batches) {
    return row.length == 0 || batches < MIN_BATCHES_PER_COLUMN * row.length
        ? OptionalInt.empty()
        : OptionalInt.of(row[shard % row.length]);
  }
}
