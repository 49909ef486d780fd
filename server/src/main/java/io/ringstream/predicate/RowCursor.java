package io.ringstream.predicate;

import io.ringstream.model.Chunk;
import java.util.List;

/** A mutable cursor on the link that is being evaluated. It belongs to one thread. */
public final class RowCursor {
  /** The maximum nesting depth of loops over the tags. */
  public static final int MAX_TAG_VARIABLES = 2;

  final Chunk chunk;
  public final Utf8Slice[] tagVariables = new Utf8Slice[MAX_TAG_VARIABLES];
  public int index;

  public RowCursor(Chunk chunk) {
    this.chunk = chunk;
  }

  public long timeMillis() {
    return chunk.timeMillis()[index];
  }

  public long receivedMillis() {
    return chunk.receivedMillis()[index];
  }

  public Utf8Slice src() {
    return Utf8Slice.of(chunk.names(), chunk.src()[index]);
  }

  public Utf8Slice dst() {
    return Utf8Slice.of(chunk.names(), chunk.dst()[index]);
  }

  public Utf8Slice sensor() {
    return Utf8Slice.of(chunk.sensors(), chunk.sensor()[index]);
  }

  public Utf8Slice kind() {
    return Utf8Slice.of(chunk.kinds(), chunk.kind()[index]);
  }

  public Utf8Slice sender() {
    return Utf8Slice.of(chunk.senders(), chunk.sender()[index]);
  }

  public List<String> tags() {
    return chunk.tagSets().get(chunk.tagSet()[index]);
  }
}
