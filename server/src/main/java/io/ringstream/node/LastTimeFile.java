package io.ringstream.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.ringstream.controller.client.ClusterClock;
import io.ringstream.controller.protocol.ControllerMessages.ClockReading;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers the time across a restart, so that a clock that jumped meanwhile is noticed. It is only
 * a witness: it is not synced, and a file that cannot be read counts as none.
 *
 * <pre>
 * milliseconds since 1970, as 20 decimal digits | newline
 * </pre>
 */
final class LastTimeFile {
  static final long CHECK_EVERY_MILLIS = 1_000;

  private static final Logger LOG = LoggerFactory.getLogger(LastTimeFile.class);

  /** A clock that is this far ahead at a start passes for the time that the node was stopped. */
  private static final long LONGEST_STOP_MILLIS = Duration.ofDays(7).toMillis();

  private final Path file;
  private final ClusterClock clock;
  private OptionalLong writtenMillis = OptionalLong.empty();

  LastTimeFile(Path data, ClusterClock clock) {
    this.file = data.resolve(ClusterClock.LAST_TIME_FILE);
    this.clock = clock;
    long now = clock.reading().millis();
    long last = read().orElse(now);
    if (now < last || now - last > LONGEST_STOP_MILLIS) {
      clock.expect(last);
    }
  }

  /** Writes the file about once a minute, and accepts this node's clock if it was deleted. */
  void update() {
    if (writtenMillis.isPresent() && Files.notExists(file)) {
      LOG.info("{} was deleted, so this node's clock counts as right", file);
      clock.expect(clock.reading().millis());
      writtenMillis = OptionalLong.empty();
    }
    ClockReading now = clock.reading();
    if (writtenMillis.isEmpty()
        || !ClusterClock.areClose(writtenMillis.getAsLong(), now.expectedMillis())) {
      try {
        Files.writeString(
            file,
            String.format(Locale.ROOT, "%020d\n", now.expectedMillis()),
            US_ASCII,
            CREATE,
            WRITE);
        writtenMillis = OptionalLong.of(now.expectedMillis());
      } catch (IOException failure) {
        LOG.debug("Cannot write {}", file, failure);
      }
    }
  }

  private OptionalLong read() {
    try {
      return OptionalLong.of(Long.parseLong(Files.readString(file, US_ASCII).strip()));
    } catch (IOException | NumberFormatException unreadable) {
      return OptionalLong.empty();
    }
  }
}
