package io.ringstream.forest.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordSorterTest {
  private static final RecordSorter.Keys KEYS = new RecordSorter.Keys(2, 0, 1_000);

  private final Disk disk = new Disk();
  private final Random random = new Random(1);

  /** Keys of every magnitude, a third of them equal, and then a serial number. */
  private final List<long[]> records =
      IntStream.range(0, 30_000)
          .mapToObj(i -> i % 3 == 0 ? new long[] {7, 7, i} : new long[] {skewed(), skewed(), i})
          .toList();

  @ParameterizedTest
  @ValueSource(ints = {100, 4_000, 200_000, 50_000_000})
  void sortsSkewedKeysStablyInAnyMemory(int memoryBytes) {
    assertThat(sort(memoryBytes, () -> {}))
        .isEqualTo(
            records.stream()
                .sorted((a, b) -> Arrays.compareUnsigned(a, 0, 2, b, 0, 2))
                .flatMapToLong(LongStream::of)
                .toArray());
    assertThat(disk.bytes.position() > 0).isEqualTo(memoryBytes < 1_000_000);
  }

  @Test
  void noticesADamagedScratchFile() {
    assertThatThrownBy(() -> sort(4_000, () -> disk.bytes.array()[5_000] ^= 1))
        .isInstanceOf(CorruptScratchException.class);
  }

  private long skewed() {
    return random.nextLong() >>> random.nextInt(Long.SIZE);
  }

  private long[] sort(int memoryBytes, Runnable beforeReading) {
    try (var sorter = new RecordSorter(3, KEYS, memoryBytes, () -> disk)) {
      records.forEach(record -> sorter.add(record, record.length));
      beforeReading.run();
      LongStream.Builder words = LongStream.builder();
      for (; sorter.hasRecord(); sorter.advance()) {
        words.add(sorter.get(0)).add(sorter.get(1)).add(sorter.get(2));
      }
      return words.build().toArray();
    }
  }

  private static final class Disk implements TaskOutput.ScratchFile {
    final ByteBuffer bytes = ByteBuffer.allocate(32 << 20);

    @Override
    public void append(ByteBuffer more) {
      bytes.put(more);
    }

    @Override
    public void read(long offset, ByteBuffer into) {
      into.put(bytes.array(), (int) offset, into.remaining());
    }

    @Override
    public void close() {}
  }
}
