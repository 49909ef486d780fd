package io.ringstream.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.ringstream.controller.state.ControllerStateMachine;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.disk.ChecksummedFile;
import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.watch.WatchLogRecord;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The controller's snapshot goes to and from its file without being held in memory. */
class SnapshotStreamingTest {
  private static final int MAGIC = 7;
  private static final int STATE_BYTES = 32 << 20;

  private final ControllerStateMachine machine = CommitBatcherTest.founded(1);
  private Path file;

  @BeforeEach
  void writeALargeState(@TempDir Path folder) {
    var next = new NextControllerState(machine.state());
    IntStream.range(0, 32)
        .forEach(part -> next.change(new WatchLogRecord.Upload(part, new byte[STATE_BYTES / 32])));
    machine.apply(CborCodec.encode(next.toRound()));
    file = folder.resolve("snapshot");
    ChecksummedFile.write(file, MAGIC, machine.snapshotContent());
  }

  @Test
  void writingMakesNoCopyOfTheState() {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    ChecksummedFile.write(file, MAGIC, machine.snapshotContent());

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(STATE_BYTES / 4);
  }

  @Test
  void theFileIsTheSameAsOneThatWasWrittenWhole() throws IOException {
    var other = new ControllerStateMachine();
    other.openStored(ChecksummedFile.verify(file, MAGIC));

    assertThat(
            Arrays.mismatch(
                Files.readAllBytes(file), ChecksummedFile.framed(MAGIC, machine.snapshot())))
        .isEqualTo(-1);
    assertThat(Arrays.mismatch(other.snapshot(), machine.snapshot())).isEqualTo(-1);
  }

  @Test
  void everyFlippedBitAndEveryEarlyEndIsDamage() throws IOException {
    byte[] sound = ChecksummedFile.framed(MAGIC, new byte[9]);
    for (int at = 0; at < sound.length; at++) {
      byte[] flipped = sound.clone();
      flipped[at] ^= 1;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(sound, at))) {
        Files.write(file, damaged);
        assertThatThrownBy(() -> ChecksummedFile.verify(file, MAGIC))
            .isInstanceOf(CorruptFileException.class);
      }
    }
  }
}
