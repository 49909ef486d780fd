package io.ringstream.ingest.format;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.google.common.base.CharMatcher;
import io.ringstream.api.Code;
import io.ringstream.api.Json;
import io.ringstream.api.Refusal;
import java.io.IOException;
import java.io.StringWriter;
import java.util.Optional;
import java.util.function.Function;

/** A body of Splunk's HTTP Event Collector: objects that each have an {@code event}. */
public final class CollectorBody extends AgentBody {
  public static final String NO_DATA = "No data";
  public static final String NO_EVENT = "Event field is required";
  public static final String BLANK_EVENT = "Event field cannot be blank";

  /** The source type is the request's, or empty. An event may name its own. */
  public CollectorBody(Function<String, Optional<BodyFormat>> formats, String sourceType) {
    super(formats, sourceType);
  }

  @Override
  public boolean repliesByEvent() {
    return false;
  }

  @Override
  void readAll(RecordBuffer window, AgentEvents events, ParsedBodyBuilder packer)
      throws IOException {
    RecordFaults refuse =
        (line, detail) -> {
          throw new Refusal(Code.INVALID_LINK, "Line " + line + ": " + detail + ".");
        };
    try (var objects = new JsonObjectParser()) {
      new JsonRecordSplitter(
              window, refuse, (_, detail) -> events.reject(nextEvent(), detail), objects)
          .readAll(json -> read(json, events));
    }
    if (eventCount() == 0) {
      throw new Refusal(Code.INVALID_LINK, NO_DATA);
    }
  }

  private void read(JsonParser json, AgentEvents events) throws IOException {
    String event = null;
    String sourceType = "";
    String index = "";
    String time = "";
    String host = "";
    String source = "";
    for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
      boolean isNested = json.nextToken().isStructStart();
      switch (key) {
        case "event" -> event = isNested ? textOfValue(json) : json.getValueAsString("");
        case "sourcetype" -> sourceType = json.getValueAsString("");
        case "index" -> index = json.getValueAsString("");
        case "time" -> time = json.getValueAsString("");
        case "host" -> host = json.getValueAsString("");
        case "source" -> source = json.getValueAsString("");
        default -> {}
      }
      json.skipChildren();
    }
    if (event == null || event.isEmpty()) {
      throw new Refusal(Code.INVALID_LINK, event == null ? NO_EVENT : BLANK_EVENT);
    }
    Optional<BodyFormat> format = named(sourceType);
    Optional<BodyFormat> fallback = format.isEmpty() && !index.isEmpty() ? named(index) : format;
    String stream = String.join("\n", sourceType, index, host, source);
    events.add(
        nextEvent(),
        new AgentEvents.Source(format, fallback, stream, false, time),
        CharMatcher.anyOf(" \r\n").trimFrom(event));
  }

  private static String textOfValue(JsonParser json) throws IOException {
    var text = new StringWriter();
    try (JsonGenerator out = Json.MAPPER.createGenerator(text)) {
      do {
        if (json.currentToken().isNumeric()) {
          out.writeNumber(json.getText()); // As a double, a time could lose digits.
        } else {
          out.copyCurrentEvent(json);
        }
      } while (!out.getOutputContext().inRoot() && json.nextToken() != null);
    }
    return text.toString();
  }
}
