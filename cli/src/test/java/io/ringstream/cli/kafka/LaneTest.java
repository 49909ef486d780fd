package io.ringstream.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.cli.kafka.Sorter.Sorted;
import io.ringstream.format.Format;
import io.ringstream.format.Reading;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;

class LaneTest {
  private final List<Sent> sent = new ArrayList<>();

  private record Sent(Intent intent, String body, List<Long> dead, CompletableFuture<?> delivery) {}

  @Test
  void theNextOwnerSendsTheSameBatchThoughItsMessagesArriveOtherwise() {
    Lane first = lane("first", Format.EDGES, null);
    add(first, 40, "a b", "c d");
    OffsetAndMetadata committed = turn(first, 42).orElseThrow();

    Lane second = lane("second", Format.EDGES, committed);
    add(second, 40, "a b");
    assertThat(turn(second, 41)).isEmpty();
    add(second, 41, "c d", "e f");
    turn(second, 43);
    sent.getLast().delivery().complete(null);
    turn(second, 43);

    assertThat(sent).extracting(Sent::body).containsExactly("a b\nc d", "a b\nc d", "e f");
    assertThat(sent)
        .extracting(Sent::intent)
        .containsExactly(
            new Intent("first", 0, 40, 42),
            new Intent("first", 0, 40, 42),
            new Intent("second", 0, 42, 43));
  }

  @Test
  void anOffsetPassesABatchOnlyOnceItIsDelivered() {
    Lane lane = lane("p", Format.EDGES, null);
    add(lane, 7, "a b");
    assertThat(turn(lane, 8).orElseThrow().offset()).isEqualTo(7);
    assertThat(turn(lane, 8)).isEmpty();

    sent.getLast().delivery().complete(null);

    assertThat(turn(lane, 8)).contains(new OffsetAndMetadata(8));
  }

  @Test
  void anInheritedBatchEndsThoughCompactionTookItsLastMessage() {
    Lane lane = lane("p", Format.EDGES, new Intent("old", 3, 10, 12).toCommit());
    add(lane, 10, "a b");

    turn(lane, 15);

    assertThat(sent).extracting(Sent::intent).containsExactly(new Intent("old", 3, 10, 12));
  }

  @Test
  void anIntentIsForgottenWhenSomeoneMovesItsOffset() {
    String metadata = new Intent("old", 3, 10, 12).toCommit().metadata();

    assertThat(Intent.in(new OffsetAndMetadata(0, metadata))).isEmpty();
  }

  @Test
  void aLaneThatIsHeldUpWantsNoMoreThanABatchOfMessages() {
    Lane lane = lane("p", Format.EDGES, null);
    add(lane, 0, " ".repeat(Lane.BATCH_BYTES / 2));
    assertThat(lane.wantsMessages()).isTrue();

    add(lane, 1, " ".repeat(Lane.BATCH_BYTES / 2));

    assertThat(lane.wantsMessages()).isFalse();
  }

  @Test
  void aMessageWithOneBadRecordOrAHeaderIsADeadLetterAndGivesNoLink() {
    Lane lane = lane("p", Format.CSV, null);
    add(lane, 0, "a,b", "c,d\nalone", "src,dst\ne,f", "g,h");

    turn(lane, 4);

    assertThat(sent.getLast().body()).isEqualTo("a,b\ng,h");
    assertThat(sent.getLast().dead()).containsExactly(1L, 2L);
  }

  @Test
  void messagesThatAreOnlyReadableApartTravelApart() {
    String link = "{\"src\":\"a\",\"dst\":\"b\"}";
    Lane lane = lane("p", Format.LINKS, null);
    add(lane, 0, link, "\ufeff" + link);

    turn(lane, 2);
    sent.getLast().delivery().complete(null);
    turn(lane, 2);

    assertThat(sent).extracting(Sent::body).containsExactly(link, "\ufeff" + link);
  }

  private static Lane lane(String producer, Format format, OffsetAndMetadata committed) {
    var sorter = new Sorter(new Reading(format, false, "", null, List.of(), Set.of(), 0));
    return new Lane(producer, sorter, Optional.ofNullable(committed).flatMap(Intent::in));
  }

  private static void add(Lane lane, long offset, String... values) {
    for (String value : values) {
      lane.add(new Message(new ConsumerRecord<>("t", 0, offset++, null, value.getBytes(UTF_8))));
    }
  }

  private Optional<OffsetAndMetadata> turn(Lane lane, long position) {
    lane.checkDelivery();
    lane.propose(() -> position);
    Optional<OffsetAndMetadata> offset = lane.toCommit();
    lane.committed(this::deliver);
    return offset;
  }

  private CompletableFuture<?> deliver(Intent intent, Sorted batch) {
    List<Long> dead = batch.deadLetters().stream().map(dl -> dl.message().offset()).toList();
    sent.add(new Sent(intent, new String(batch.body(), UTF_8), dead, new CompletableFuture<>()));
    return sent.getLast().delivery();
  }
}
