package io.ringstream.ingest.format;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Function;

/** One body in a protocol that wraps each event, and names an index or a source type for it. */
public abstract sealed class AgentBody permits BulkBody, CollectorBody {
  static final int MAX_EVENTS = ParsedBodyBuilder.MAX_UNREADABLE;

  /** The format, if any, that an index or a source type stands for. */
  final Function<String, Optional<BodyFormat>> formats;

  private int count;

  AgentBody(Function<String, Optional<BodyFormat>> formats) {
    this.formats = formats;
  }

  abstract void readAll(RecordBuffer window, AgentEvents events, ParsedBodyBuilder packer)
      throws IOException;

  public int eventCount() {
    return count;
  }

  /** Returns the next event's number, counted from 1. */
  int nextEvent() {
    if (count == MAX_EVENTS) {
      throw new Refusal(
          Code.TOO_LARGE, "A request may have " + MAX_EVENTS + " events. Send smaller batches.");
    }
    return ++count;
  }
}
