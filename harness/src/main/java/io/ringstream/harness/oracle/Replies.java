package io.ringstream.harness.oracle;

import static com.fasterxml.jackson.databind.DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES;
import static com.fasterxml.jackson.databind.DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES;
import static io.ringstream.harness.oracle.Promise.WELL_FORMED_REPLIES;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.ringstream.api.Alert;
import io.ringstream.api.Job;
import io.ringstream.api.Json;
import io.ringstream.api.Watch;
import io.ringstream.harness.history.Exchange;
import io.ringstream.harness.http.Reply;
import java.io.IOException;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads replies, and notes those that are not in the contract's form. */
record Replies(Verdict verdict) {
  /** A field left out must not pass for a 0 or a false that happens to be right. */
  private static final ObjectReader STRICT =
      Json.MAPPER.reader().with(FAIL_ON_MISSING_CREATOR_PROPERTIES, FAIL_ON_NULL_FOR_PRIMITIVES);

  /**
   * The body, if the exchange succeeded.
   *
   * @param mayConflict whether the contract allows a 409 here
   */
  <T> Optional<T> read(Exchange exchange, Class<T> type, Object about, boolean mayConflict) {
    Reply reply = exchange.reply();
    if (reply.isSuccess()) {
      return parse(exchange, type, about);
    }
    if (reply.status() != Reply.SILENCE) {
      boolean allowed = reply.invitesRetry() || (mayConflict && reply.status() == 409);
      verdict.require(allowed, WELL_FORMED_REPLIES, "wrong status for", about, exchange);
      verdict.require(isProblem(reply), WELL_FORMED_REPLIES, "not a problem:", exchange);
    }
    return Optional.empty();
  }

  private <T> Optional<T> parse(Exchange exchange, Class<T> type, Object about) {
    try {
      // A job may leave out what it does not have yet.
      ObjectReader reader = type == Job.class ? Json.MAPPER.reader() : STRICT;
      String body = exchange.reply().body();
      return Optional.of(
          type == Alert.Page.class || type == Watch.Saved.class
              ? reader.treeToValue(withOptionalFields(body), type)
              : reader.readValue(body, type));
    } catch (IOException e) {
      verdict.require(false, WELL_FORMED_REPLIES, about, exchange, e);
      return Optional.empty();
    }
  }

  /** These are stated only if a path was asked for, or for a watch on groups. */
  private static JsonNode withOptionalFields(String body) throws IOException {
    JsonNode reply = Json.MAPPER.readTree(body);
    reply.path("alerts").forEach(it -> addNulls(it, "path", "console", "group", "size", "was"));
    addNulls(reply.path("watch"), "group_of", "every_seconds", "min_size");
    return reply;
  }

  private static void addNulls(JsonNode object, String... names) {
    if (object instanceof ObjectNode fields) {
      Stream.of(names).forEach(name -> fields.putIfAbsent(name, fields.nullNode()));
    }
  }

  private static boolean isProblem(Reply reply) {
    return reply.headers().getOrDefault("content-type", "").startsWith("application/problem+json")
        && !reply.code().isEmpty()
        && (!reply.invitesRetry() || reply.headers().containsKey("retry-after"));
  }
}
