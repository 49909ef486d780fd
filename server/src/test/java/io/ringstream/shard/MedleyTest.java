package io.ringstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Link;
import io.ringstream.link.Batch;
import io.ringstream.link.Chunks;
import io.ringstream.net.Wire;
import io.ringstream.store.Span;
import io.ringstream.store.StoredChunk;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MedleyTest {
  private ShardMachine machine;

  @BeforeEach
  void open(@TempDir Path folder) {
    machine = new ShardMachine(folder, 1);
    machine.open(null);
  }

  @AfterEach
  void close() {
    machine.close();
  }

  @Test
  void smallBatchesAreStoredAsOneChunkAndEachKnowsWhereItEnds() {
    List<Outcome> outcomes = apply(List.of(batch("a", 2), batch("b", 3), batch("c", 1)));

    assertThat(outcomes)
        .containsExactly(new Outcome.Stored(2), new Outcome.Stored(5), new Outcome.Stored(6));
    assertThat(chunks()).hasSize(1);
    assertThat(stored()).isEqualTo(concat(links("a", 2), links("b", 3), links("c", 1)));
  }

  @Test
  void aRetryCountsOnceWhetherItsFirstTryIsInTheSameMedleyOrAnEarlierOne() {
    apply(List.of(batch("a", 2)));

    List<Outcome> outcomes =
        apply(List.of(batch("b", 3), batch("a", 2), batch("b", 3), batch("c", 1)));

    assertThat(outcomes)
        .containsExactly(
            new Outcome.Stored(5),
            new Outcome.Stored(2),
            new Outcome.Stored(5),
            new Outcome.Stored(6));
    assertThat(stored()).isEqualTo(concat(links("a", 2), links("b", 3), links("c", 1)));
  }

  @Test
  void aSequenceWithAnotherBodyIsRefusedAndItsNeighboursAreSaved() {
    List<Outcome> outcomes = apply(List.of(batch("a", 2), batch("a", 4), batch("b", 1)));

    assertThat(outcomes.get(1)).isInstanceOf(Outcome.Refused.class);
    assertThat(stored()).isEqualTo(concat(links("a", 2), links("b", 1)));
  }

  @Test
  void aMedleyOfNothingButRetriesTakesNoPosition() {
    apply(List.of(batch("a", 2)));
    apply(List.of(batch("a", 2)));

    assertThat(machine.store().end()).isEqualTo(2);
  }

  @Test
  void moreThanAChunkHoldsMakesSeveralWithinTheBytesAllowedForThem() {
    List<Piece> batches = IntStream.range(0, 100).mapToObj(i -> batch("p" + i, 100)).toList();

    apply(batches);

    assertThat(chunks()).hasSize(3);
    assertThat(stored()).hasSize(10_000).doesNotHaveDuplicates();
    assertThat((long) Wire.encode(Medley.of(batches)).length)
        .isLessThan(batches.stream().mapToLong(Medley::mostBytesFor).sum());
  }

  private List<Outcome> apply(List<Piece> batches) {
    assertThat(batches).allMatch(Medley::takes);
    return machine.apply(
        Wire.encode(new ShardMachine.Entry(0, List.of(), Medley.of(batches), List.of())));
  }

  private Piece batch(String producer, int count) {
    return new Piece(
        0,
        0,
        true,
        new Batch.Origin(producer, 0, count),
        List.of(Chunks.pack(links(producer, count))));
  }

  private List<StoredChunk> chunks() {
    return machine.store().read(new Span(0, machine.store().end()), Integer.MAX_VALUE);
  }

  private List<Link> stored() {
    return chunks().stream().flatMap(stored -> Chunks.linksOf(stored.chunk()).stream()).toList();
  }

  private static List<Link> links(String producer, int count) {
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                new Link(
                    producer, "host:" + i, Instant.ofEpochMilli(i), producer, List.of(producer)))
        .toList();
  }

  @SafeVarargs
  private static List<Link> concat(List<Link>... batches) {
    var all = new ArrayList<Link>();
    for (List<Link> batch : batches) {
      all.addAll(batch);
    }
    return all;
  }
}
