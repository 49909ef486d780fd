package prototype;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Replays the stream through a plain union-find over entity numbers, and checks every recorded
 * answer at its watermark. It shares only the generator and the fingerprint with the prototypes.
 */
final class Oracle {
  static final String END = "end";
  private static final int GENERATE_AHEAD = 512;

  private record Answer(Path file, String kind, int watermark, long[] values) {}

  private final Workload workload;
  private final Fingerprint print = new Fingerprint();

  /** Each slot holds an entity's number plus one. */
  private final long[] slots;

  /** The parent's slot, or minus the size for a root. */
  private final int[] parents;

  /** For a root, the smallest fingerprint among the members, which is the group's id. */
  private final long[] ids;

  private long entities;
  private long groups;
  private long largest;

  Oracle(Workload workload, long expectedEntities) {
    this.workload = workload;
    this.slots = new long[Math.toIntExact(expectedEntities * 3 / 2 + 8_000_000)];
    this.parents = new int[slots.length];
    this.ids = new long[slots.length];
  }

  static String line(String kind, int watermark, Longs values) {
    return Arrays.stream(values.toArray())
        .mapToObj(Long::toString)
        .collect(Collectors.joining(" ", kind + " " + watermark + " ", ""));
  }

  boolean check(List<Path> files) throws IOException {
    List<Answer> answers = new ArrayList<>();
    for (Path file : files) {
      List<String> lines = Files.readAllLines(file);
      if (lines.size() < 2 || !lines.removeLast().equals(END)) {
        throw new IOException(file + " is incomplete");
      }
      for (String line : lines) {
        String[] words = line.split(" ");
        long[] values = Arrays.stream(words).skip(2).mapToLong(Long::parseLong).toArray();
        answers.add(new Answer(file, words[0], Integer.parseInt(words[1]), values));
      }
    }
    answers.sort(Comparator.comparingInt(Answer::watermark));
    int applied = 0;
    int wrong = 0;
    for (Answer answer : answers) {
      while (applied < answer.watermark) {
        int end = Math.min(answer.watermark, applied + GENERATE_AHEAD);
        IntStream.range(applied, end)
            .parallel()
            .mapToObj(workload::batch)
            .toList()
            .forEach(this::apply);
        applied = end;
      }
      if (!isRight(answer) && wrong++ < 5) {
        System.out.println(
            "Wrong: " + answer.kind + " at " + answer.watermark + " in " + answer.file);
      }
    }
    System.out.printf(
        "%s: %d runs, %d records of answers, %d wrong%n",
        workload.name(), files.size(), answers.size(), wrong);
    return wrong == 0;
  }

  private boolean isRight(Answer answer) {
    return switch (answer.kind) {
      case "round" -> isRoundRight(answer.values);
      case "members" -> areMembersRight(answer.values);
      case "path" -> isPathRight(answer.values, answer.watermark);
      case "groups" -> areGroupsRight(answer.values);
      default -> false;
    };
  }

  /** Two entities are connected if their groups' ids agree, so this checks all three questions. */
  private boolean isRoundRight(long[] values) {
    int asked = (values.length - 3) / 3;
    var expected = new Longs().add(values, 0, asked).add(entities, groups).add(largest);
    for (int i = 0; i < asked; i++) {
      int slot = slotOf(values[i]);
      if (slots[slot] == 0) {
        expected.add(0, 0);
      } else {
        expected.add(ids[root(slot)], -parents[root(slot)]);
      }
    }
    return Arrays.equals(expected.toArray(), values);
  }

  /** The values are an entity, and the count and the sum of its group's fingerprints. */
  private boolean areMembersRight(long[] values) {
    int group = root(slotOf(values[0]));
    long sum = 0;
    for (int slot = 0; slot < slots.length; slot++) {
      if (slots[slot] != 0 && root(slot) == group) {
        sum += print.of(slots[slot] - 1).high;
      }
    }
    return values[1] == -parents[group] && values[2] == sum;
  }

  /**
   * The values are two entities, and the positions of the links that lead from one to the other.
   */
  private boolean isPathRight(long[] values, int watermark) {
    long at = values[0];
    for (int i = 2; i < values.length; i++) {
      int batch = (int) (values[i] / Workload.BATCH);
      long[] ends = workload.batch(batch);
      long src = ends[2 * (int) (values[i] % Workload.BATCH)];
      long dst = ends[2 * (int) (values[i] % Workload.BATCH) + 1];
      if (batch >= watermark || (at != src && at != dst)) {
        return false;
      }
      at = at == src ? dst : src;
    }
    return at == values[1];
  }

  /** The values are a least size, and the count and the sum of id times size of such groups. */
  private boolean areGroupsRight(long[] values) {
    long count = 0;
    long sum = 0;
    for (int slot = 0; slot < slots.length; slot++) {
      if (-parents[slot] >= values[0]) {
        count++;
        sum += ids[slot] * -parents[slot];
      }
    }
    return values[1] == count && values[2] == sum;
  }

  private void apply(long[] ends) {
    for (int i = 0; i < ends.length; i += 2) {
      int a = root(add(ends[i]));
      int b = root(add(ends[i + 1]));
      if (a != b) {
        int bigger = parents[a] <= parents[b] ? a : b;
        int smaller = bigger == a ? b : a;
        parents[bigger] += parents[smaller];
        parents[smaller] = bigger;
        ids[bigger] = Math.min(ids[a], ids[b]);
        largest = Math.max(largest, -parents[bigger]);
        groups--;
      }
    }
  }

  private int add(long entity) {
    int slot = slotOf(entity);
    if (slots[slot] == 0) {
      slots[slot] = entity + 1;
      parents[slot] = -1;
      ids[slot] = print.of(entity).high;
      entities++;
      groups++;
      largest = Math.max(largest, 1);
    }
    return slot;
  }

  private int slotOf(long entity) {
    int slot = (int) Math.unsignedMultiplyHigh(Workload.mix(entity), slots.length);
    while (slots[slot] != 0 && slots[slot] != entity + 1) {
      slot = slot + 1 == slots.length ? 0 : slot + 1;
    }
    return slot;
  }

  private int root(int slot) {
    int at = slot;
    while (parents[at] >= 0) {
      at = parents[at];
    }
    return at;
  }
}
