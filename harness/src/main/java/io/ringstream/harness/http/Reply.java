package io.ringstream.harness.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.ringstream.api.Json;
import java.util.Map;

/** What came back. The names of {@code headers} are in lower case. */
public record Reply(int status, Map<String, String> headers, String body) {
  /** The status when the connection failed or timed out; the body then says how. */
  public static final int SILENCE = 0;

  static Reply silence(Exception cause) {
    return new Reply(SILENCE, Map.of(), cause.toString());
  }

  public boolean isSuccess() {
    return status / 100 == 2;
  }

  /** Whether the contract tells a client to send the same request again. */
  public boolean invitesRetry() {
    return status == SILENCE || status == 429 || status == 503;
  }

  /** A missing node if the body is not JSON. */
  public JsonNode json() {
    try {
      return Json.MAPPER.readTree(body);
    } catch (JsonProcessingException e) {
      return MissingNode.getInstance();
    }
  }

  /** The code of a problem, or "". */
  public String code() {
    return json().path("code").asText();
  }

  /** The body of a success. */
  public <T> T as(Class<T> type) {
    if (!isSuccess()) {
      throw new IllegalStateException("Expected a " + type.getSimpleName() + " but got " + this);
    }
    try {
      return Json.MAPPER.readValue(body, type);
    } catch (JsonProcessingException e) {
      throw new IllegalStateException("Not a " + type.getSimpleName() + ": " + this, e);
    }
  }

  @Override
  public String toString() {
    return status + " " + body;
  }
}
