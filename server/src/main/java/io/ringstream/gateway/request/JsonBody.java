package io.ringstream.gateway.request;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.ringstream.api.Code;
import io.ringstream.api.Json;
import io.ringstream.api.Refusal;
import io.ringstream.api.Watch;
import io.ringstream.service.ClusterApi;
import java.io.IOException;
import java.io.InputStream;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;

/** The one JSON object that is the body of a question, a job or a policy. */
public final class JsonBody {
  private static final int MAX_STRING_CHARS = 64 << 10;
  private static final int USUAL_LONG_VALUES = 3 * Watch.MAX_NAMES;
  private static final int MAX_LONG_VALUES = 7 * Watch.MAX_NAMES;
  private static final long SPARE_TOKENS = 100;

  private static final JsonFactory PARSERS = parsers(ClusterApi.Questions.MAX_LOOKUP);
  private static final JsonFactory LONG_PARSERS = parsers(MAX_LONG_VALUES);

  private final JsonNode object;

  private JsonBody(JsonNode object) {
    this.object = object;
  }

  static JsonBody read(InputStream body) {
    return read(body, PARSERS, () -> {});
  }

  /**
   * For a body with long lists. {@code claimFor} must claim the memory for that many values. Only a
   * watch that also says which names follow from which has more than it is first asked for.
   */
  public static JsonBody readLong(InputStream body, IntConsumer claimFor) {
    claimFor.accept(USUAL_LONG_VALUES);
    return read(body, LONG_PARSERS, () -> claimFor.accept(MAX_LONG_VALUES));
  }

  /** Without these limits a body of tiny values would take many times its size as a tree. */
  private static JsonFactory parsers(int maxValues) {
    return JsonFactory.builder()
        .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
        .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
        .streamReadConstraints(
            StreamReadConstraints.builder()
                .maxTokenCount(maxValues + SPARE_TOKENS)
                .maxStringLength(MAX_STRING_CHARS)
                .maxNestingDepth(8)
                .build())
        .build();
  }

  private static JsonBody read(InputStream body, JsonFactory parsers, Runnable onUnusualLength) {
    try (JsonParser parser =
        new JsonParserDelegate(parsers.createParser(StrictDecoding.reader(body))) {
          private long tokens;

          @Override
          public JsonToken nextToken() throws IOException {
            if (++tokens == USUAL_LONG_VALUES + SPARE_TOKENS) {
              onUnusualLength.run();
            }
            return super.nextToken();
          }
        }) {
      JsonNode tree = Json.MAPPER.readTree(parser);
      if (tree == null || !tree.isObject() || parser.nextToken() != null) {
        throw StrictDecoding.invalid("body", "must be one JSON object");
      }
      return new JsonBody(tree);
    } catch (StreamConstraintsException e) {
      throw StrictDecoding.invalid(
          "body", "has too many values, or one that is too long or too deep");
    } catch (JsonProcessingException e) {
      JsonLocation at = e.getLocation();
      throw new Refusal(
          Code.INVALID_REQUEST,
          "The body is not valid JSON: " + e.getOriginalMessage(),
          at == null ? Map.of() : Map.of("line", at.getLineNr(), "column", at.getColumnNr()));
    } catch (IOException e) {
      throw StrictDecoding.invalid("body", "is not valid UTF-8");
    }
  }

  /** Refuses other fields: a cut sent with {@code "dry_run":true} must not simply go ahead. */
  public JsonBody only(String... fields) {
    List<String> known = List.of(fields);
    for (Map.Entry<String, JsonNode> field : object.properties()) {
      if (!known.contains(field.getKey())) {
        throw StrictDecoding.invalid(field.getKey(), "is not one of this body's fields " + known);
      }
    }
    return this;
  }

  public boolean has(String field) {
    return object.hasNonNull(field);
  }

  public String text(String field) {
    if (!object.path(field).isTextual()) {
      throw StrictDecoding.invalid(field, "must be a string");
    }
    // JSON can spell half a surrogate pair, which no message or log entry could hold.
    return StrictDecoding.name(field, object.path(field).textValue(), 0, Integer.MAX_VALUE);
  }

  public List<String> texts(String field, int maxCount) {
    JsonNode list = object.path(field);
    if (!list.isArray()
        || list.size() > maxCount
        || !list.valueStream().allMatch(JsonNode::isTextual)) {
      throw StrictDecoding.invalid(field, "must be a list of at most " + maxCount + " strings");
    }
    return list.valueStream().map(JsonNode::textValue).toList();
  }

  public List<JsonBody> objects(String field, int maxCount) {
    JsonNode list = object.path(field);
    if (!list.isArray()
        || list.size() > maxCount
        || !list.valueStream().allMatch(JsonNode::isObject)) {
      throw StrictDecoding.invalid(field, "must be a list of at most " + maxCount + " objects");
    }
    return list.valueStream().map(JsonBody::new).toList();
  }

  public JsonBody object(String field) {
    if (!object.path(field).isObject()) {
      throw StrictDecoding.invalid(field, "must be an object");
    }
    return new JsonBody(object.path(field));
  }

  public boolean isOn(String field) {
    if (has(field) && !object.path(field).isBoolean()) {
      throw StrictDecoding.invalid(field, "must be true or false");
    }
    return object.path(field).booleanValue();
  }

  /** An object whose values are lists of texts. */
  public Map<String, List<String>> textsByKey(String field) {
    Refusal invalid = StrictDecoding.invalid(field, "must map names to lists of names");
    if (!object.path(field).isObject()) {
      throw invalid;
    }
    var lists = new HashMap<String, List<String>>();
    for (var entry : object.path(field).properties()) {
      JsonNode list = entry.getValue();
      if (!list.isArray() || !Iterables.all(list, JsonNode::isTextual)) {
        throw invalid;
      }
      lists.put(entry.getKey(), Streams.stream(list).map(JsonNode::textValue).toList());
    }
    return lists;
  }

  /** An object whose values are times. */
  public Map<String, Instant> times(String field) {
    Refusal invalid =
        StrictDecoding.invalid(field, "must map names to times such as 2027-01-31T00:00:00Z");
    if (!object.path(field).isObject()) {
      throw invalid;
    }
    var times = new HashMap<String, Instant>();
    try {
      object
          .path(field)
          .forEachEntry(
              (name, time) ->
                  times.put(
                      name, Instant.ofEpochMilli(Instant.parse(time.asText()).toEpochMilli())));
    } catch (DateTimeException | ArithmeticException _) {
      throw invalid;
    }
    return times;
  }

  public long whole(String field, long min, long max) {
    return StrictDecoding.whole(field, object.path(field).toString(), min, max);
  }

  public List<String> fields() {
    return object.propertyStream().map(Map.Entry::getKey).toList();
  }
}
