package prototype;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Times members, paths and the listing of groups in design R, on an idle cluster whose stages have
 * all been retired. Each request is also counted, because on a real network each costs a round
 * trip.
 */
final class EvidenceTrial {
  private static final int SAMPLES = 40;
  private static final int WHOLE_GROUPS = 4;
  private static final int PAGE = 1_000;
  private static final int LISTED_MIN_SIZE = 100;

  private record Label(long high, long low) {}

  /** An entity's set had this label from that stage on. */
  private record Step(Label label, int sinceStage) {}

  /** A tree link, which leads to a block of the stage. */
  private record Hop(long position, Label to) {}

  private final Rpc rpc;
  private final Directory directory;
  private final Workload workload;
  private final int stages;
  private final int watermark;
  private final PrintWriter answers;
  private final SplittableRandom random = new SplittableRandom(2);
  private final Map<String, List<Double>> samples = new TreeMap<>();
  private final Map<Label, long[]> records = new HashMap<>();
  private final Set<Integer> stagesVisited = new HashSet<>();
  private int requests;

  EvidenceTrial(
      Rpc rpc,
      Directory directory,
      Workload workload,
      int stages,
      int watermark,
      PrintWriter answers) {
    this.rpc = rpc;
    this.directory = directory;
    this.workload = workload;
    this.stages = stages;
    this.watermark = watermark;
    this.answers = answers;
  }

  /** Returns the median and the worst of each figure. */
  String run() {
    for (int sample = 0; sample < SAMPLES; sample++) {
      long entity = anyEntity();
      timed("first-page", () -> members(entity, PAGE));
      if (sample < WHOLE_GROUPS) {
        long[] all = timed("all-members", () -> members(entity, Long.MAX_VALUE));
        note("all-members-size", all[0]);
        answers.println(Oracle.line("members", watermark, new Longs().add(entity).add(all)));
      }
      long other = anyEntityInGroupOf(entity);
      Longs path = timed("path", () -> path(entity, other));
      note("path-links", path.size - 2);
      answers.println(Oracle.line("path", watermark, path));
    }
    answers.println(Oracle.line("groups", watermark, timed("list-by-stages", this::listByStages)));
    answers.println(Oracle.line("groups", watermark, timed("list-by-slices", this::listBySlices)));
    return samples.entrySet().stream()
        .map(
            entry -> {
              List<Double> sorted = entry.getValue().stream().sorted().toList();
              return String.format(
                  Locale.ROOT,
                  "%s=%.0f/%.0f",
                  entry.getKey(),
                  sorted.get(sorted.size() / 2),
                  sorted.getLast());
            })
        .collect(Collectors.joining(" "));
  }

  /** Scans a slice of the directory for roots, and returns their count and checksum. */
  static long[] groupsOf(DiskTable slice, long[] minSize) {
    long[] result = new long[2];
    slice.scan(
        record -> {
          if (record[1] == record[3] && SetInfo.size(record[4]) >= minSize[0]) {
            result[0]++;
            result[1] += record[0] * SetInfo.size(record[4]);
          }
        });
    return result;
  }

  /**
   * Unfolds the group's sets from the newest stage to the oldest, with one request for each stage.
   * Returns the members' count and checksum.
   */
  private long[] members(long entity, long limit) {
    Bundle group = directory.resolve(Bundle.ofEntities(new long[] {entity}), stages);
    note("group-size", SetInfo.size(group.infos()[0]));
    var setsByStage = new TreeMap<Integer, Longs>();
    setsByStage.put(SetInfo.stage(group.infos()[0]), new Longs().add(group.labels()[1]));
    long[] result = new long[2];
    while (!setsByStage.isEmpty() && result[0] < limit) {
      Map.Entry<Integer, Longs> sets = setsByStage.pollLastEntry();
      var request =
          new Longs().add(sets.getKey(), limit - result[0]).add(sets.getValue().toArray());
      long[] blocks = askStage(sets.getKey(), Rpc.Kind.MEMBERS, request.toArray());
      for (int at = 0; at < blocks.length; at += SortedRun.VALUE_LONGS) {
        if (blocks[at + 2] == 0) {
          result[0]++;
          result[1] += blocks[at];
        } else {
          setsByStage
              .computeIfAbsent(SetInfo.stage(blocks[at + 2]), _ -> new Longs())
              .add(blocks[at + 1]);
        }
      }
    }
    return result;
  }

  private Longs path(long from, long to) {
    var positions = new Longs().add(from, to);
    appendPath(from, to, positions);
    return positions;
  }

  /**
   * Crosses the stage in which two entities first shared a set, and recurses within each older set
   * on the way. The directory's pointers name that stage, so no other stage is visited.
   */
  private void appendPath(long from, long to, Longs positions) {
    if (from == to) {
      return;
    }
    List<Step> fromSteps = steps(from);
    List<Step> toSteps = steps(to);
    int stage = Integer.MAX_VALUE;
    for (Step a : fromSteps) {
      for (Step b : toSteps) {
        if (a.label.equals(b.label)) {
          stage = Math.min(stage, Math.max(a.sinceStage, b.sinceStage));
        }
      }
    }
    long at = from;
    for (Hop hop : cross(stage, labelBefore(fromSteps, stage), labelBefore(toSteps, stage))) {
      // The server would read the link from its shard.
      requests++;
      long[] ends = workload.batch((int) (hop.position / Workload.BATCH));
      int src = 2 * (int) (hop.position % Workload.BATCH);
      int far = labelBefore(steps(ends[src]), stage).equals(hop.to) ? src : src + 1;
      appendPath(at, ends[far ^ 1], positions);
      positions.add(hop.position);
      at = ends[far];
    }
    appendPath(at, to, positions);
  }

  /**
   * Climbs from both blocks to the root of the stage's tree, and drops the part that they share.
   */
  private List<Hop> cross(int stage, Label from, Label to) {
    List<Hop> up = climb(stage, from);
    List<Hop> down = climb(stage, to);
    while (!up.isEmpty() && !down.isEmpty() && up.getLast().equals(down.getLast())) {
      up.removeLast();
      down.removeLast();
    }
    for (int i = down.size() - 1; i >= 0; i--) {
      up.add(new Hop(down.get(i).position, i == 0 ? to : down.get(i - 1).to));
    }
    return up;
  }

  private List<Hop> climb(int stage, Label block) {
    long[] way = askStage(stage, Rpc.Kind.WAY_TO_ROOT, stage, block.low);
    List<Hop> hops = new ArrayList<>();
    for (int at = 0; at < way.length; at += SortedRun.VALUE_LONGS) {
      hops.add(new Hop(way[at + 2] - 1, new Label(way[at], way[at + 1])));
    }
    return hops;
  }

  private List<Step> steps(long entity) {
    var print = new Fingerprint().of(entity);
    List<Step> steps = new ArrayList<>(List.of(new Step(new Label(print.high, print.low), 0)));
    while (true) {
      long[] record = records.computeIfAbsent(steps.getLast().label, this::lookUp);
      if (record[1] == steps.getLast().label.low) {
        return steps;
      }
      steps.add(new Step(new Label(record[0], record[1]), SetInfo.stage(record[2])));
    }
  }

  private static Label labelBefore(List<Step> steps, int stage) {
    return steps.stream().filter(step -> step.sinceStage < stage).toList().getLast().label;
  }

  /** Takes every stage's large sets as candidates, and keeps those that no later stage changed. */
  private Longs listByStages() {
    long count = 0;
    long sum = 0;
    long candidates = 0;
    Set<Label> seen = new HashSet<>();
    for (int stage = stages; stage >= 1; stage--) {
      long[] sets = askStage(stage, Rpc.Kind.STAGE_SETS, stage, LISTED_MIN_SIZE);
      candidates += sets.length / 2;
      var unseen = new Longs();
      for (int at = 0; at < sets.length; at += 2) {
        if (seen.add(new Label(sets[at], sets[at + 1]))) {
          unseen.add(sets, at, 2);
        }
      }
      var now = new Bundle(unseen.toArray(), new long[unseen.size / 2], Rpc.EMPTY);
      directory.resolve(now, stages);
      for (int i = 0; i < now.labelCount(); i++) {
        if (SetInfo.stage(now.infos()[i]) == stage) {
          count++;
          sum += now.labels()[2 * i] * SetInfo.size(now.infos()[i]);
        }
      }
    }
    note("list-candidates", candidates);
    note("list-groups", count);
    return new Longs().add(LISTED_MIN_SIZE).add(count, sum);
  }

  private Longs listBySlices() {
    long[][] slices = rpc.exchange(Rpc.Kind.SLICE_GROUPS, _ -> new long[] {LISTED_MIN_SIZE});
    return new Longs()
        .add(LISTED_MIN_SIZE)
        .add(Arrays.stream(slices).mapToLong(slice -> slice[0]).sum())
        .add(Arrays.stream(slices).mapToLong(slice -> slice[1]).sum());
  }

  private long anyEntity() {
    return workload.batch(random.nextInt(watermark))[2 * random.nextInt(Workload.BATCH) + 1];
  }

  /** Samples the stream for another member. In a very small group it may find only the entity. */
  private long anyEntityInGroupOf(long entity) {
    long group = directory.resolve(Bundle.ofEntities(new long[] {entity}), stages).labels()[1];
    for (int tries = 0; tries < 50; tries++) {
      long[] others = IntStream.range(0, 200).mapToLong(_ -> anyEntity()).toArray();
      Bundle groups = directory.resolve(Bundle.ofEntities(others), stages);
      for (int i = 0; i < others.length; i++) {
        if (groups.labels()[2 * i + 1] == group) {
          return others[i];
        }
      }
    }
    return entity;
  }

  private long[] lookUp(Label label) {
    requests++;
    return rpc.call(rpc.owner(label.low), Rpc.Kind.STORED_RECORD, label.high, label.low).join();
  }

  private long[] askStage(int stage, Rpc.Kind kind, long... body) {
    requests++;
    stagesVisited.add(stage);
    return rpc.call(stage % rpc.nodes, kind, body).join();
  }

  private <T> T timed(String name, Supplier<T> question) {
    requests = 0;
    records.clear();
    stagesVisited.clear();
    long start = System.nanoTime();
    T answer = question.get();
    note(name + "-ms", (System.nanoTime() - start) / 1e6);
    note(name + "-requests", requests);
    note(name + "-stages", stagesVisited.size());
    return answer;
  }

  private void note(String name, double value) {
    samples.computeIfAbsent(name, _ -> new ArrayList<>()).add(value);
  }
}
