package io.ringstream.ingest.format.logs;

import static java.util.Objects.requireNonNullElseGet;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.base.Ascii;
import java.io.IOException;
import java.util.Arrays;
import java.util.Set;

/**
 * The few fields that matter in one kind of log, and how to pick them out of a record. A path such
 * as {@code dns.question.name} is found whether it is nested, dotted or some of each, and inside
 * arrays. All fields are declared while a format's class starts, and then nothing changes.
 */
public final class LogSchema {
  public static final int UNWANTED = -1;

  /** Where the values of one field are kept, the preferred path first. */
  public record Field(int[] slots) {}

  private final SchemaStep root = new SchemaStep();
  private int slots;

  /** Declares a field whose values are those of the first path that a record has. */
  public Field field(String... paths) {
    return new Field(Arrays.stream(paths).mapToInt(path -> declare(path).slot).toArray());
  }

  /**
   * Declares a field for headers, which a log lists as objects with a name and a value. The field
   * has the values of those whose name, in lower case, is one of {@code names}.
   */
  Field header(Set<String> names, String... paths) {
    for (String path : paths) {
      declare(path).headerNames = names;
    }
    return field(paths);
  }

  public LogFieldValues newValues() {
    return new LogFieldValues(slots);
  }

  public int slotOf(String path) {
    SchemaStep step = root.next(path);
    return step == null ? UNWANTED : step.slot;
  }

  /** Reads the rest of an object whose opening brace has been read. */
  public void read(JsonParser json, LogFieldValues into) throws IOException {
    into.clear();
    readObject(json, root, into);
  }

  /**
   * The same for the object that begins at {@code from}, if the fast path takes it. Returns its
   * end, or {@link JsonFieldScanner#DECLINED}.
   */
  public int scan(byte[] bytes, int from, int limit, LogFieldValues into) {
    into.clear();
    return JsonFieldScanner.read(bytes, from, limit, root, into);
  }

  private static void readObject(JsonParser json, SchemaStep step, LogFieldValues into)
      throws IOException {
    for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
      SchemaStep next = step.next(key);
      json.nextToken();
      if (next == null) {
        json.skipChildren();
      } else {
        readValue(json, next, into);
      }
    }
  }

  private static void readValue(JsonParser json, SchemaStep step, LogFieldValues into)
      throws IOException {
    if (json.hasToken(JsonToken.START_OBJECT) && !step.headerNames.isEmpty()) {
      readHeader(json, step, into);
    } else if (json.hasToken(JsonToken.START_OBJECT)) {
      readObject(json, step, into);
    } else if (json.hasToken(JsonToken.START_ARRAY)) {
      while (json.nextToken() != JsonToken.END_ARRAY) {
        readValue(json, step, into);
      }
    } else if (step.wantsValue() && json.currentToken().isNumeric()) {
      step.addNumber(json.getText(), into);
    } else if (step.wantsValue() && !json.hasToken(JsonToken.VALUE_NULL)) {
      into.add(step.slot, json.getText());
    }
  }

  private static void readHeader(JsonParser json, SchemaStep step, LogFieldValues into)
      throws IOException {
    String name = "";
    String value = "";
    for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
      json.nextToken();
      switch (key) {
        case "name" -> name = json.getValueAsString("");
        case "value" -> value = json.getValueAsString("");
        default -> {}
      }
      json.skipChildren();
    }
    if (step.headerNames.contains(Ascii.toLowerCase(name))) {
      into.add(step.slot, value);
    }
  }

  private SchemaStep declare(String path) {
    String[] keys = path.split("\\.", -1);
    SchemaStep[] steps = new SchemaStep[keys.length + 1];
    steps[0] = root;
    for (int to = 1; to <= keys.length; to++) {
      steps[to] = requireNonNullElseGet(steps[to - 1].next(keys[to - 1]), SchemaStep::new);
      for (int from = 0; from < to; from++) {
        steps[from].add(String.join(".", Arrays.copyOfRange(keys, from, to)), steps[to]);
      }
    }
    SchemaStep last = steps[keys.length];
    if (last.slot == UNWANTED) {
      last.slot = slots++;
    }
    return last;
  }
}
