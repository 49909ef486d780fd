package io.ringstream.ingest.format;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.ringstream.api.Link;
import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.field.DeviceTimeParser;
import io.ringstream.ingest.format.field.LinkFieldBuffer;
import io.ringstream.ingest.format.field.TimestampParser;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses the native format: one JSON object for each link. */
final class JsonLinksFormat implements JsonObjectParser.Reader {
  private enum Field {
    SRC,
    DST,
    TIME,
    SENSOR,
    TAGS,
    KIND,
    /** Its value is ignored, but it shows that the link was exported. */
    RECEIVED,
    UNKNOWN
  }

  private final ParsedBodyBuilder packer;
  private final LinkFieldBuffer src = LinkFieldBuffer.name("src");
  private final LinkFieldBuffer dst = LinkFieldBuffer.name("dst");
  private final LinkFieldBuffer sensor = LinkFieldBuffer.sensor();
  private final LinkFieldBuffer kind = LinkFieldBuffer.kind();
  private final LinkFieldBuffer tag = LinkFieldBuffer.tag();

  private final DeviceTimeParser times;
  private final OtherTimeKeys otherTimes;
  private final boolean skipsErrors;

  JsonLinksFormat(ParsedBodyBuilder packer, DeviceTimeParser times, boolean skipsErrors) {
    this.skipsErrors = skipsErrors;
    this.packer = packer;
    this.times = times;
    this.otherTimes = new OtherTimeKeys(packer, times);
  }

  @Override
  public void read(JsonParser json) throws IOException, BadRecordException {
    var keys = new Keys();
    otherTimes.beginLink();
    Long ownMillis = null;
    String localTime = null;
    LinkFieldBuffer ownSensor = null;
    LinkFieldBuffer ownKind = null;
    List<String> tags = List.of();
    for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
      Field field = keys.add(key);
      boolean isNull = json.nextToken() == JsonToken.VALUE_NULL;
      switch (field) {
        case SRC -> text(json, src);
        case DST -> text(json, dst);
        case TIME -> {
          if (takesLocalTimes()
              && json.hasToken(JsonToken.VALUE_STRING)
              && DeviceTimeParser.isLocal(json.getText())) {
            localTime = json.getText(); // Only a link that is otherwise whole waits for a zone.
          } else {
            ownMillis = isNull ? null : Long.valueOf(time(json));
          }
        }
        case SENSOR -> ownSensor = isNull ? null : text(json, sensor);
        case TAGS -> tags = isNull ? List.of() : tags(json);
        case KIND -> ownKind = isNull ? null : text(json, kind);
        case RECEIVED -> json.skipChildren();
        case UNKNOWN -> {
          if (ownMillis == null) {
            otherTimes.add(key, json);
          }
          json.skipChildren();
        }
      }
    }
    if (!keys.has(Field.SRC) || !keys.has(Field.DST)) {
      throw new BadRecordException(keys.has(Field.SRC) ? "dst is missing" : "src is missing");
    }
    packer.requireFewTags(tags, keys.has(Field.RECEIVED));
    if (localTime != null) {
      ownMillis = times.firstOf(List.of(localTime));
    }
    long timeMillis = ownMillis == null ? otherTimes.timeMillis() : ownMillis;
    packer.link(src, dst, timeMillis, ownSensor, tags, ownKind);
  }

  /** Otherwise such a time refuses the whole body, which no sender takes for success. */
  private boolean takesLocalTimes() {
    return times.statedZone() != null || skipsErrors;
  }

  private static LinkFieldBuffer text(JsonParser json, LinkFieldBuffer into)
      throws IOException, BadRecordException {
    if (!json.hasToken(JsonToken.VALUE_STRING)) {
      throw new BadRecordException(into.field() + " must be a string");
    }
    return into.set(json.getTextCharacters(), json.getTextOffset(), json.getTextLength());
  }

  private static long time(JsonParser json) throws IOException, BadRecordException {
    if (json.hasToken(JsonToken.VALUE_STRING)) {
      return TimestampParser.rfc3339(json.getText());
    }
    if (!json.hasToken(JsonToken.VALUE_NUMBER_INT)) {
      throw new BadRecordException("time must be whole milliseconds since 1970, or RFC 3339");
    }
    if (json.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
      throw TimestampParser.outOfRange();
    }
    return TimestampParser.inRange(json.getLongValue());
  }

  private List<String> tags(JsonParser json) throws IOException, BadRecordException {
    if (!json.isExpectedStartArrayToken()) {
      throw new BadRecordException("tags must be an array of strings");
    }
    var tags = new ArrayList<String>();
    while (json.nextToken() != JsonToken.END_ARRAY) {
      if (tags.size() == Link.MAX_TAGS_AFTER_TAGGINGS) {
        throw ParsedBodyBuilder.tooManyTags();
      }
      text(json, tag);
      tags.add(json.getText());
    }
    return tags;
  }

  /** The keys of one object. Readers disagree on what a repeated key means, so it is refused. */
  private static final class Keys {
    private int known;
    private @Nullable Set<String> unknown;

    Field add(String key) throws BadRecordException {
      Field field =
          switch (key) {
            case "src" -> Field.SRC;
            case "dst" -> Field.DST;
            case "time" -> Field.TIME;
            case "sensor" -> Field.SENSOR;
            case "tags" -> Field.TAGS;
            case "kind" -> Field.KIND;
            case "received" -> Field.RECEIVED;
            default -> Field.UNKNOWN;
          };
      if (field == Field.UNKNOWN) {
        unknown = unknown == null ? new HashSet<>() : unknown;
        if (!unknown.add(key)) {
          throw new BadRecordException("a key appears twice");
        }
      } else if (has(field)) {
        throw new BadRecordException(key + " appears twice");
      }
      known |= bit(field);
      return field;
    }

    boolean has(Field field) {
      return (known & bit(field)) != 0;
    }

    @SuppressWarnings("EnumOrdinal") // The bits never leave this object.
    private static int bit(Field field) {
      return 1 << field.ordinal();
    }
  }
}
