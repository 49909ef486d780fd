package io.ringstream.ingest.format;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.hash.HashCode;
import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One body in a protocol that wraps each event, and names an index or a source type for it. */
public abstract sealed class AgentBody permits BulkBody, CollectorBody {
  public static final int MAX_EVENTS = ParsedBodyBuilder.MAX_UNREADABLE;

  private static final CharMatcher WORD_ENDS = CharMatcher.anyOf("-_.:");
  private static final int MAX_NAME_CHARS = 255;

  /** Logstash's default index, whatever its documents hold. */
  private static final String INDEX_OF_LOGSTASH = "ecs-logstash";

  /** The format, if any, that an index or a source type stands for. */
  private final Function<String, Optional<BodyFormat>> formats;

  private final String defaultName;
  private @Nullable String lastName;
  private Optional<BodyFormat> lastNamed = Optional.empty();
  private int count;

  AgentBody(Function<String, Optional<BodyFormat>> formats, String defaultName) {
    this.formats = formats;
    this.defaultName = defaultName;
  }

  /** The format that the longest beginning of a name such as {@code zeek-2026.01.01} stands for. */
  Optional<BodyFormat> named(String name) {
    if (!name.equals(lastName)) {
      lastName = name;
      String start = Ascii.truncate(name.isEmpty() ? defaultName : name, MAX_NAME_CHARS, "");
      lastNamed = formats.apply(start);
      while (lastNamed.isEmpty()
          && WORD_ENDS.matchesAnyOf(start)
          && !start.equals(INDEX_OF_LOGSTASH)) {
        start = start.substring(0, WORD_ENDS.lastIndexIn(start));
        lastNamed = formats.apply(start);
      }
    }
    return lastNamed;
  }

  Optional<BodyFormat> exactlyNamed(String name) {
    return name.isEmpty() ? Optional.empty() : formats.apply(name);
  }

  /** Whether the sender heeds a result for each event. Otherwise a success covers them all. */
  public abstract boolean repliesByEvent();

  abstract void readAll(RecordBuffer window, AgentEvents events, ParsedBodyBuilder packer)
      throws IOException;

  /** Of the ids that the sender gave its events, in order, if it gave one to each. */
  public Optional<HashCode> hashOfIds() {
    return Optional.empty();
  }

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
