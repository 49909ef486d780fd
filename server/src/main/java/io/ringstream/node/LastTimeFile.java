package io.ringstream.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.primitives.Longs;
import io.ringstream.controller.client.ClusterClock;
import io.ringstream.controller.protocol.ControllerMessages.ClockReading;
import io.ringstream.controller.state.TimeTrust;
import io.ringstream.platform.disk.CorruptFileException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers the time across a restart, so that a clock that jumped meanwhile is noticed. It is only
 * a witness: it is not synced, and a file that cannot be read counts as none.
 *
 * <pre>
 * expected time | space | time by the clock | newline
 * </pre>
 *
 * Both are milliseconds since 1970, as 20 decimal digits.
 */
public final class LastTimeFile {
  public static final String NAME = "last-time";
  static final long CHECK_EVERY_MILLIS = 1_000;

  private static final Logger LOG = LoggerFactory.getLogger(LastTimeFile.class);

  private final Path file;
  private final ClusterClock clock;
  private @Nullable ClockReading written;

  LastTimeFile(Path data, ClusterClock clock) {
    this.file = data.resolve(NAME);
    this.clock = clock;
    long now = clock.reading().millis();
    ClockReading last = read().orElse(null);
    if (last != null && hasJumpedSince(last, now)) {
      clock.expect(last.expectedMillis());
    } else if (last != null) {
      clock.followsLastRun(last.expectedMillis());
    }
  }

  /** A jump ahead that the last run noticed stands, unless the clock has been put back. */
  private static boolean hasJumpedSince(ClockReading last, long nowMillis) {
    long stopMillis = nowMillis - last.expectedMillis();
    boolean wasAhead =
        last.millis() > last.expectedMillis()
            && !ClusterClock.areClose(last.millis(), last.expectedMillis());
    return stopMillis < 0
        || stopMillis > TimeTrust.LONGEST_STOP.toMillis()
        || (wasAhead && nowMillis >= last.millis());
  }

  /** Writes the file about once a minute. */
  void update() {
    ClockReading now = clock.reading();
    if (!now.isWitness()) {
      // Otherwise a restart would turn a clock that nobody has confirmed into a record.
      return;
    }
    if (written == null
        || !ClusterClock.areClose(written.expectedMillis(), now.expectedMillis())
        || !ClusterClock.areClose(written.millis(), now.millis())) {
      String line = String.format(Locale.ROOT, "%020d %020d\n", now.expectedMillis(), now.millis());
      try {
        Files.writeString(file, line, US_ASCII, CREATE, WRITE);
        written = now;
      } catch (IOException failure) {
        LOG.debug("Cannot write {}", file, failure);
      }
    }
  }

  /** Empty for a file that a power cut has left without bytes. */
  public static Optional<ClockReading> read(Path file) throws IOException {
    String line = Files.readString(file, ISO_8859_1).trim();
    if (line.isEmpty()) {
      return Optional.empty();
    }
    String[] times = line.split(" ", -1);
    Long expected = Longs.tryParse(times[0]);
    Long own = times.length == 2 ? Longs.tryParse(times[1]) : null;
    if (expected != null && own != null) {
      return Optional.of(new ClockReading(own, expected, true));
    }
    throw new CorruptFileException(file, "it does not hold two times");
  }

  private Optional<ClockReading> read() {
    try {
      return read(file);
    } catch (IOException unreadable) {
      return Optional.empty();
    }
  }
}
