package io.ringstream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multisets;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.table.Columns;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows a {@link RotatingLog}, which also moves between any two looks at its folder, and crashes
 * after any batch. {@code -Dfollow.seeds=N} tries more seeds.
 */
class FollowModelTest {
  @TempDir Path dir;

  @Test
  void everyLineIsSentOnceThroughRotationsAndCrashes() throws IOException {
    follow(Integer.getInteger("follow.seeds", 300), false);
  }

  @Test
  void soIsEveryLineOfFilesThatBeginWithTheSameRecords() throws IOException {
    follow(Integer.getInteger("follow.seeds", 100), true);
  }

  private void follow(int seeds, boolean hasDumps) throws IOException {
    for (int seed = 0; seed < seeds; seed++) {
      var run = new Run(Files.createDirectory(dir.resolve("seed-" + seed)), seed, hasDumps);

      List<String> faults = run.faults(3 + seed % 25);

      assertThat(faults).as("seed %d:%n%s", seed, String.join("\n", run.trace)).isEmpty();
      MoreFiles.deleteRecursively(run.dir, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  static final class Run {
    final List<String> trace = new ArrayList<>();
    private final List<String> sent = new ArrayList<>();
    private final List<String> faults = new ArrayList<>();
    private final Path dir;
    private final Random random;
    private final RotatingLog world;
    private Duration patience = Duration.ofHours(1);
    private boolean races;
    private FollowedLog log;
    private LogReader reader;
    private List<Place> places;
    private KnownFiles known;

    Run(Path dir, int seed, boolean hasDumps) throws IOException {
      this.dir = dir;
      this.random = new Random(seed * 0x9e3779b97f4a7c15L);
      this.world = new RotatingLog(dir.resolve("log"), random, hasDumps, trace::add);
      open();
      log.start(null);
      log.poll();
      places = log.places();
    }

    List<String> faults(int turns) throws IOException {
      races = random.nextBoolean();
      for (int turn = 0; turn < turns; turn++) {
        steps();
        switch (random.nextInt(4)) {
          case 0 -> restart();
          case 1 -> poll();
          default -> send(1 + random.nextInt(4));
        }
      }
      races = false;
      world.finishRotation();
      send(Integer.MAX_VALUE);
      restart();
      send(Integer.MAX_VALUE);
      boolean hasStopped = stopsAtRestart();
      if (hasStopped && Collections.disjoint(sent, world.traceless())) {
        faults.add("stopped without need");
      }
      log.close();
      var written = HashMultiset.create(world.written());
      var got = HashMultiset.create(sent);
      Multisets.difference(written, got).stream()
          .filter(it -> !world.destroyed().contains(it))
          .filter(it -> !(hasStopped && followsATracelessLine(it)))
          .forEach(it -> faults.add("lost " + nameIn(it)));
      Multisets.difference(got, written).forEach(it -> faults.add("extra " + nameIn(it)));
      return faults;
    }

    /** A stop excuses only the lines after the last sent line that left no trace. */
    private boolean followsATracelessLine(String line) {
      return world.traceless().stream()
          .filter(sent::contains)
          .allMatch(it -> world.written().indexOf(it) < world.written().indexOf(line));
    }

    /** Until now it has waited out every rotation, however many steps that took. */
    private boolean stopsAtRestart() throws IOException {
      patience = Duration.ZERO;
      restart();
      try {
        poll();
        assertThat(reader.next()).isEmpty();
        return false;
      } catch (Failure lost) {
        trace.add("STOPPED " + lost.getMessage());
        return true;
      }
    }

    private void steps() throws IOException {
      for (int left = random.nextInt(random.nextBoolean() ? 4 : 16); left > 0; left--) {
        world.step();
      }
    }

    private void race(String before) throws IOException {
      if (races && random.nextInt(8) == 0) {
        steps();
        trace.add("  (just before " + before + ")");
      }
    }

    private void poll() throws IOException {
      trace.add("POLL");
      log.poll();
    }

    private void send(int maxBatches) throws IOException {
      for (int count = 0; count < maxBatches; count++) {
        poll();
        LogReader.Batch batch = reader.next().orElse(null);
        if (batch == null) {
          return;
        }
        places = FollowedLogFixture.asStored(batch.places());
        known = log.known();
        List<String> rows =
            new String(batch.excerpt().body(), UTF_8)
                .lines()
                .skip(world.hasHeader() ? 1 : 0)
                .toList();
        trace.add("SENT " + rows.stream().map(Run::nameIn).toList());
        sent.addAll(rows);
      }
    }

    private void restart() throws IOException {
      trace.add("RESTART");
      log.close();
      open();
      log.recall(known);
      reader.resume(places, null);
    }

    private void open() throws IOException {
      var rotations =
          new Rotations(dir.resolve("log"), null) {
            @Override
            Optional<Listed> log() throws IOException {
              race("a look at the log's name");
              return super.log();
            }

            @Override
            LogFile open(Listed file) throws IOException {
              race("opening " + file.path().getFileName());
              return super.open(file);
            }

            @Override
            List<Listed> list() throws IOException {
              race("a listing");
              List<Listed> listed = super.list();
              race("a listing's use");
              return listed;
            }
          };
      log = new FollowedLog(rotations, patience, this::warned);
      Columns columns = world.hasHeader() ? Columns.UNSTATED : Columns.parse("src,dst", null);
      reader = new LogReader(log, BodyFormat.CSV, columns, false, this::warned);
    }

    private void warned(String warning) {
      trace.add("WARNING " + warning);
      if (!sent.isEmpty() || !warning.startsWith("nothing had been sent")) {
        faults.add("warned " + warning);
      }
    }

    private static String nameIn(String row) {
      return row.substring(0, Math.max(0, row.indexOf(',')));
    }
  }
}
