package io.ringstream.client;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.databind.JsonNode;
import io.ringstream.api.Answer;
import io.ringstream.api.Json;
import java.time.Instant;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The view that a client's questions are about. A refresh takes effect at a watermark of its own,
 * so an answer's watermark tells which value of {@code now} it had.
 */
final class ViewScope {
  private static final int MAX_REFRESHES = 10_000;

  private final String id;
  private final NavigableMap<Long, Instant> nowFromWatermark = new TreeMap<>();

  /** An answer's own members, together with those that describe the view. */
  record Reply(JsonNode members) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    Reply {}
  }

  ViewScope(String id) {
    this.id = id;
  }

  String id() {
    return id;
  }

  <A extends Answer> A read(Reply reply, Class<A> type) {
    A answer = Json.MAPPER.convertValue(reply.members(), type);
    remember(answer.watermark(), Instant.parse(reply.members().path("view_now").asText()));
    return answer;
  }

  synchronized <A extends Answer> Answer.InView<A> describe(A answer) {
    Map.Entry<Long, Instant> known = nowFromWatermark.floorEntry(answer.watermark());
    if (known == null) {
      throw new IllegalArgumentException("That is no recent answer about the view " + id + ".");
    }
    return new Answer.InView<>(answer, id, known.getValue());
  }

  private synchronized void remember(long watermark, Instant now) {
    Map.Entry<Long, Instant> known = nowFromWatermark.floorEntry(watermark);
    if (known == null || !known.getValue().equals(now)) {
      nowFromWatermark.put(watermark, now);
    }
    if (nowFromWatermark.size() > MAX_REFRESHES) {
      nowFromWatermark.pollFirstEntry();
    }
  }
}
