package io.ringstream.ingest.format.logs;

import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.field.EntityNameNormalizer;
import io.ringstream.ingest.format.logs.LogSchema.Field;
import java.util.ArrayList;
import java.util.List;

/**
 * What one record of a log holds in the fields of a {@link LogSchema}, as text. Empty is absent,
 * and so is the dash that many logs write for it.
 */
public final class LogFieldValues {
  /** More than a DNS message of 64 KiB has room for. */
  static final int MAX_PER_FIELD = 16_384;

  private final List<List<String>> slots = new ArrayList<>();

  LogFieldValues(int slotCount) {
    for (int slot = 0; slot < slotCount; slot++) {
      slots.add(new ArrayList<>());
    }
  }

  public void clear() {
    slots.forEach(List::clear);
  }

  public void add(int slot, String value) {
    List<String> values = slots.get(slot);
    if (!EntityNameNormalizer.isBlank(value) && values.size() <= MAX_PER_FIELD) {
      values.add(value);
    }
  }

  /** Returns this, unless values have been left out. */
  public LogFieldValues whole() throws BadRecordException {
    for (List<String> values : slots) {
      if (values.size() > MAX_PER_FIELD) {
        throw new BadRecordException("a field may have " + MAX_PER_FIELD + " values");
      }
    }
    return this;
  }

  List<String> all(Field field) {
    for (int slot : field.slots()) {
      if (!slots.get(slot).isEmpty()) {
        return slots.get(slot);
      }
    }
    return List.of();
  }

  /** The first value, or the empty string. */
  String one(Field field) {
    List<String> values = all(field);
    return values.isEmpty() ? "" : values.getFirst();
  }

  boolean has(Field field) {
    return !all(field).isEmpty();
  }

  boolean has(Field field, String value) {
    return all(field).contains(value);
  }
}
