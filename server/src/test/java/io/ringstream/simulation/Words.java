package io.ringstream.simulation;

import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Spells a message for the narration. A record's own spelling hides what is in its arrays. */
final class Words {
  private Words() {}

  static String of(Object value) {
    return switch (value) {
      case null -> "null";
      case byte[] bytes -> bytes.length + " bytes";
      case long[] numbers -> Arrays.toString(numbers);
      case int[] numbers -> Arrays.toString(numbers);
      case List<?> list -> list.stream().limit(12).map(Words::of).toList().toString();
      case Record record ->
          Stream.of(record.getClass().getRecordComponents())
              .map(part -> part.getName() + "=" + of(read(part, record)))
              .collect(Collectors.joining(" ", record.getClass().getSimpleName() + "(", ")"));
      default -> value.toString();
    };
  }

  private static Object read(RecordComponent part, Record record) {
    try {
      part.getAccessor().setAccessible(true);
      return part.getAccessor().invoke(record);
    } catch (ReflectiveOperationException impossible) {
      throw new AssertionError(impossible);
    }
  }
}
