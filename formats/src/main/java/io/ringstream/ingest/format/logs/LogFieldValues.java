package io.ringstream.ingest.format.logs;

import com.google.common.base.Ascii;
import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.field.EntityNameNormalizer;
import io.ringstream.ingest.format.field.MissingValues;
import io.ringstream.ingest.format.logs.LogSchema.Field;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * What one record of a log holds in the fields of a {@link LogSchema}, as text. Empty is absent,
 * and so is the dash that many logs write for it.
 */
public final class LogFieldValues {
  /** More than a DNS message of 64 KiB has room for. */
  public static final int MAX_PER_FIELD = 16_384;

  private static final List<String> NEVER_FILLED = new ArrayList<>();

  private final List<List<String>> slots;

  /** A record fills few of a schema's slots, so only those are checked and cleared. */
  private final List<List<String>> filled = new ArrayList<>();

  LogFieldValues(int slotCount) {
    slots = new ArrayList<>(Collections.nCopies(slotCount, NEVER_FILLED));
  }

  public void clear() {
    filled.forEach(List::clear);
    filled.clear();
  }

  @SuppressWarnings("ReferenceEquality")
  public void add(int slot, String value) {
    if (slots.get(slot) == NEVER_FILLED) {
      slots.set(slot, new ArrayList<>(1));
    }
    List<String> values = slots.get(slot);
    if (!EntityNameNormalizer.isBlank(value) && values.size() <= MAX_PER_FIELD) {
      if (values.isEmpty()) {
        filled.add(values);
      }
      values.add(value);
    }
  }

  /** Returns this, unless values have been left out. */
  public LogFieldValues whole() throws BadRecordException {
    for (List<String> values : filled) {
      if (values.size() > MAX_PER_FIELD) {
        throw new BadRecordException("a field may have " + MAX_PER_FIELD + " values");
      }
    }
    return this;
  }

  public List<String> all(Field field) {
    for (int slot : field.slots()) {
      if (!slots.get(slot).isEmpty()) {
        return slots.get(slot);
      }
    }
    return List.of();
  }

  /** How many of the schema's paths have a value. */
  public int fieldCount() {
    return filled.size();
  }

  /** The length of all values together. */
  public long chars() {
    return filled.stream().flatMap(List::stream).mapToLong(String::length).sum();
  }

  /** The first value, or the empty string. */
  public String one(Field field) {
    List<String> values = all(field);
    return values.isEmpty() ? "" : values.getFirst();
  }

  /** The first value of each of the field's paths that the record has. */
  public List<String> oneOfEach(Field field) {
    var firsts = new ArrayList<String>(field.slots().length);
    for (int slot : field.slots()) {
      if (!slots.get(slot).isEmpty()) {
        firsts.add(slots.get(slot).getFirst());
      }
    }
    return firsts;
  }

  /** Like {@link #one}, but passes over a path that has a word such as N/A. */
  String name(Field field) {
    for (int slot : field.slots()) {
      List<String> values = slots.get(slot);
      if (!values.isEmpty() && !MissingValues.contains(values.getFirst())) {
        return values.getFirst();
      }
    }
    return "";
  }

  boolean hasName(Field field) {
    return !name(field).isEmpty();
  }

  public boolean has(Field field) {
    return !all(field).isEmpty();
  }

  /** Whether the field has that value, in any letter case. */
  public boolean has(Field field, String value) {
    for (String found : all(field)) {
      if (Ascii.equalsIgnoreCase(found, value)) {
        return true;
      }
    }
    return false;
  }
}
