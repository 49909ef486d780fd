package io.ringstream.format;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.ringstream.api.Link;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The contract's own format: one JSON object for each link. */
final class LinksFormat implements JsonObjects.Reader {
  private enum Field {
    SRC,
    DST,
    TIME,
    SENSOR,
    TAGS,
    KIND,
    UNKNOWN
  }

  private final Packer packer;
  private final long nowMillis;
  private final LinkField src = LinkField.name("src");
  private final LinkField dst = LinkField.name("dst");
  private final LinkField sensor = LinkField.sensor();
  private final LinkField kind = LinkField.kind();
  private final LinkField tag = LinkField.tag();

  LinksFormat(Packer packer, long nowMillis) {
    this.packer = packer;
    this.nowMillis = nowMillis;
  }

  @Override
  public void read(JsonParser json) throws IOException, Unreadable {
    var keys = new Keys();
    long timeMillis = nowMillis;
    LinkField ownSensor = null;
    LinkField ownKind = null;
    List<String> tags = List.of();
    for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
      Field field = keys.add(key);
      boolean isNull = json.nextToken() == JsonToken.VALUE_NULL;
      switch (field) {
        case SRC -> text(json, src);
        case DST -> text(json, dst);
        case TIME -> timeMillis = isNull ? nowMillis : time(json);
        case SENSOR -> ownSensor = isNull ? null : text(json, sensor);
        case TAGS -> tags = isNull ? List.of() : tags(json);
        case KIND -> ownKind = isNull ? null : text(json, kind);
        case UNKNOWN -> json.skipChildren();
      }
    }
    if (!keys.has(Field.SRC) || !keys.has(Field.DST)) {
      throw new Unreadable(keys.has(Field.SRC) ? "dst is missing" : "src is missing");
    }
    packer.link(src, dst, timeMillis, ownSensor, tags, ownKind);
  }

  private static LinkField text(JsonParser json, LinkField into) throws IOException, Unreadable {
    if (!json.hasToken(JsonToken.VALUE_STRING)) {
      throw new Unreadable(into.field() + " must be a string");
    }
    return into.set(json.getTextCharacters(), json.getTextOffset(), json.getTextLength());
  }

  private static long time(JsonParser json) throws IOException, Unreadable {
    if (json.hasToken(JsonToken.VALUE_STRING)) {
      return Times.rfc3339(json.getText());
    }
    if (!json.hasToken(JsonToken.VALUE_NUMBER_INT)) {
      throw new Unreadable("time must be whole milliseconds since 1970, or RFC 3339");
    }
    if (json.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
      throw Times.outOfRange();
    }
    return Times.inRange(json.getLongValue());
  }

  private List<String> tags(JsonParser json) throws IOException, Unreadable {
    if (!json.isExpectedStartArrayToken()) {
      throw new Unreadable("tags must be an array of strings");
    }
    var tags = new ArrayList<String>();
    while (json.nextToken() != JsonToken.END_ARRAY) {
      if (tags.size() == Link.MAX_TAGS) {
        throw Packer.tooManyTags();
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

    Field add(String key) throws Unreadable {
      Field field =
          switch (key) {
            case "src" -> Field.SRC;
            case "dst" -> Field.DST;
            case "time" -> Field.TIME;
            case "sensor" -> Field.SENSOR;
            case "tags" -> Field.TAGS;
            case "kind" -> Field.KIND;
            default -> Field.UNKNOWN;
          };
      if (field == Field.UNKNOWN) {
        unknown = unknown == null ? new HashSet<>() : unknown;
        if (!unknown.add(key)) {
          throw new Unreadable("a key appears twice");
        }
      } else if (has(field)) {
        throw new Unreadable(key + " appears twice");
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
