package io.ringstream.predicate;

import io.ringstream.link.Chunk;
import java.util.List;

/** The link that an evaluation has reached. It moves, and belongs to one thread. */
final class Row {
  /** How deep loops over the tags may nest. */
  static final int MAX_TAG_VARIABLES = 2;

  final Chunk chunk;
  final Utf8[] tagVariables = new Utf8[MAX_TAG_VARIABLES];
  int index;

  Row(Chunk chunk) {
    this.chunk = chunk;
  }

  long timeMillis() {
    return chunk.timeMillis()[index];
  }

  long receivedMillis() {
    return chunk.receivedMillis()[index];
  }

  Utf8 src() {
    return Utf8.of(chunk.names(), chunk.src()[index]);
  }

  Utf8 dst() {
    return Utf8.of(chunk.names(), chunk.dst()[index]);
  }

  Utf8 sensor() {
    return Utf8.of(chunk.sensors(), chunk.sensor()[index]);
  }

  Utf8 kind() {
    return Utf8.of(chunk.kinds(), chunk.kind()[index]);
  }

  Utf8 sender() {
    return Utf8.of(chunk.senders(), chunk.sender()[index]);
  }

  List<String> tags() {
    return chunk.tagSets().get(chunk.tagSet()[index]);
  }
}
