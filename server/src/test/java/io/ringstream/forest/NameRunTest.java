package io.ringstream.forest;

import static java.util.Comparator.comparingLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.forest.NameRecord.FirstSet;
import io.ringstream.forest.file.CorruptPageException;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.PagedFileWriter;
import io.ringstream.model.Label;
import io.ringstream.model.LinkAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NameRunTest {
  private static final DirectoryPartitioner PARTITIONING = new DirectoryPartitioner(64);
  private static final ForestFileId ID = ForestFileId.ofStage(1, 63, ForestFileId.Kind.NAMES, 0);

  private final SplittableRandom random = new SplittableRandom(1);

  /** Too small for the filters and the sets, so that they displace each other. */
  @AutoClose private final BloomFilterCache cache = new BloomFilterCache(16 * 1024);

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 1", "5000, 5000", "5000, 100", "100, 50000", "250000, 250000"})
  void everyRecordIsReadAsItWasWrittenAndNoOtherIsFound(int count, int expected) {
    List<FirstSet> shared = List.of(new FirstSet(label(), 0), new FirstSet(label(), 1L << 40));
    List<NameRecord> names =
        names(
            count,
            own ->
                switch (random.nextInt(6)) {
                  case 0 -> new FirstSet(own, random.nextLong(1, 9));
                  case 1 -> new FirstSet(label(), random.nextLong(1, 9));
                  case 2, 3 -> new FirstSet(label(), 0);
                  default -> shared.get(random.nextInt(2));
                });

    try (var run = new NameRun(write(names, expected), ID, cache)) {

      assertThat(lookUp(run, names.stream().map(NameRecord::fingerprint))).isEqualTo(names);
      Stream<Label> nearMisses =
          names.stream().map(NameRecord::fingerprint).map(it -> new Label(it.high(), it.low() ^ 1));
      assertThat(lookUp(run, Stream.concat(nearMisses, Stream.of(label())))).containsOnlyNulls();
    }
  }

  @Test
  void theLargestValuesFit() {
    long address = LinkAddress.dstOf(LinkAddress.of(LinkAddress.MAX_SHARDS - 1, (1L << 50) - 1));
    var name =
        new NameRecord(
            new Label(-1, -1),
            Integer.MAX_VALUE - 1,
            address,
            NameRecord.MAX_DEPTH,
            new FirstSet(label(), 64));

    try (var run = new NameRun(write(List.of(name), 1), ID, cache)) {
      assertThat(lookUp(run, Stream.of(name.fingerprint()))).containsExactly(name);
    }
  }

  @ParameterizedTest
  @CsvSource({"50, 0, 26", "5000, 0, 28", "200000, 2, 42"})
  void aNameTakesFewBytesUnlessItsGroupIsTiny(int sets, long size, double maxBytes)
      throws IOException {
    List<FirstSet> all = Stream.generate(() -> new FirstSet(label(), size)).limit(sets).toList();
    List<NameRecord> names = names(200_000, _ -> all.get(random.nextInt(sets)));

    assertThat(Files.size(write(names, names.size())) / 200_000.0)
        .isBetween(maxBytes - 1, maxBytes);
  }

  @Test
  void aFlippedBitIsNoticed() throws IOException {
    List<NameRecord> names = names(5_000, own -> new FirstSet(own, 1));
    Path file = write(names, names.size());
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);

    try (var run = new NameRun(file, ID, cache)) {
      assertThatThrownBy(() -> lookUp(run, names.stream().map(NameRecord::fingerprint)))
          .isInstanceOf(CorruptPageException.class);
    }
  }

  /** With the eras, shards and positions of a cluster at full size. */
  private List<NameRecord> names(int count, Function<Label, FirstSet> setOf) {
    return Stream.generate(this::label)
        .limit(count)
        .sorted(comparingLong(label -> DirectoryPartitioner.key(label.low())))
        .map(
            own -> {
              long link = LinkAddress.of(random.nextInt(64), random.nextLong(1_450_000_000L));
              return new NameRecord(
                  own,
                  random.nextInt(5_000),
                  random.nextBoolean() ? link : LinkAddress.dstOf(link),
                  random.nextInt(NameRecord.MAX_DEPTH + 1),
                  setOf.apply(own));
            })
        .toList();
  }

  /** One of the last partition. */
  private Label label() {
    return new Label(random.nextLong(), random.nextLong() | -1L << 58);
  }

  private Path write(List<NameRecord> names, int expected) {
    Path path = folder.resolve(ID.name());
    try (var file = new PagedFileWriter(path, ID, "test", PagedFileWriter.Durability.TRANSIENT)) {
      var writer = new NameRunWriter(file, PARTITIONING, expected);
      names.forEach(writer::add);
      writer.commit();
    }
    return path;
  }

  private static List<NameRecord> lookUp(NameRun run, Stream<Label> fingerprints) {
    long[] labels = Label.flatten(fingerprints.toList());
    var found = new NameLookupResults(labels.length / 2);
    int[] places = IntStream.range(0, labels.length / 2).toArray();
    run.lookUp(labels, places, Integer.MAX_VALUE, found);
    return IntStream.of(places)
        .mapToObj(
            i ->
                found.isFound(i)
                    ? found.record(i, new Label(labels[2 * i], labels[2 * i + 1]))
                    : null)
        .toList();
  }
}
