package io.ringstream.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.cli.Main;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.ParseOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import picocli.CommandLine;

@Timeout(60)
class GroupMemberTest {
  private static final TopicPartition PARTITION = new TopicPartition("t", 0);

  private final List<OffsetAndMetadata> commits = new ArrayList<>();
  private final List<String> bodies = new ArrayList<>();
  private final List<BatchIntent> intents = new ArrayList<>();
  private final Queue<ConsumerRecords<byte[], byte[]>> markers = new ArrayDeque<>();
  private final StringWriter said = new StringWriter();
  private CompletableFuture<?> reply = CompletableFuture.completedFuture(null);
  private String topicId = "first-id";
  private MockConsumer<byte[], byte[]> consumer;
  private GroupMember member;
  private boolean holdsCommits;
  private boolean lacksLeader;

  @BeforeEach
  void join() {
    commits.add(Checkpoint.at(0, topicId).toCommit());
    join("secret");
  }

  @Test
  void aTopicThatWasCreatedAgainIsReadFromItsBeginning() {
    write(0, 0, "old a", "old b");
    topicId = "second-id";

    write(2, 0, "new c");
    assertThat(consumer.position(PARTITION)).isZero();
    write(0, 0, "new a", "new b", "new c");

    assertThat(bodies).containsExactly("old a\nold b", "new a\nnew b\nnew c");
    assertThat(said.toString()).contains("t/0 was deleted and created again");
  }

  @Test
  void anOffsetOfTheOldTopicIsNotUsedInTheNewOne() {
    write(0, 0, "old a");
    topicId = "second-id";

    join("secret");

    assertThat(consumer.position(PARTITION)).isZero();
  }

  @Test
  void messagesThatKafkaDeletedAreNamedAndThoseInHandAreStillSaved() {
    reply = new CompletableFuture<>();
    write(0, 0, "a b");
    write(1, 0, "c d");
    consumer.updateBeginningOffsets(Map.of(PARTITION, 10L));
    consumer.setPollException(new OffsetOutOfRangeException(Map.of(PARTITION, 2L)));
    member.turn();

    reply.complete(null);
    write(10, 0, "e f");

    assertThat(bodies).containsExactly("a b", "c d", "e f");
    assertThat(said.toString()).contains("deleted offsets 2 to 9 of t/0");
  }

  @Test
  void offsetsHaveTheLeadersEpochAndReadingGoesOnWhereTheLogsDiverge() {
    write(0, 3, "a b", "c d");
    assertThat(commits.getLast().leaderEpoch()).contains(3);

    var fork = new OffsetAndMetadata(1, Optional.of(3), "");
    consumer.setPollException(
        new LogTruncationException("Truncated.", Map.of(PARTITION, 2L), Map.of(PARTITION, fork)));
    member.turn();
    write(1, 4, "e f");

    assertThat(bodies).containsExactly("a b\nc d", "e f");
    assertThat(said.toString()).contains("lost the end of t/0, from offset 1 on");
  }

  @Test
  void messagesThatTookTheOffsetsOfAnOpenBatchGetASequenceOfTheirOwn() {
    reply = new CompletableFuture<>();
    write(0, 3, "a b", "c d");
    reply = CompletableFuture.completedFuture(null);

    join("secret");
    consumer.addRecord(record(0, 3, "a b"));
    write(1, 4, "e f");

    assertThat(bodies).containsExactly("a b\nc d", "a b", "e f");
    assertThat(intents.get(1)).isEqualTo(intents.getFirst());
    assertThat(intents.getLast().producer()).isNotEqualTo(intents.getFirst().producer());
    assertThat(said.toString()).containsOnlyOnce("lost the end of t/0, from offset 1 on");
  }

  @Test
  void aRebalanceLeavesNoBatchOpenThatTheClusterAcknowledges() {
    reply = new CompletableFuture<>();
    write(0, 0, "a b");
    reply.complete(null);

    member.onPartitionsRevoked(Set.of(PARTITION));

    assertThat(commits.getLast().offset()).isOne();
  }

  @Test
  void aMemberThatStopsFinishesTheBatchThatItInherited() {
    reply = new CompletableFuture<>();
    write(0, 0, "a b");
    reply = CompletableFuture.completedFuture(null);
    join("secret");
    consumer.addRecord(record(0, 0, "a b"));

    member.stop();

    assertThat(member.consume(List.of("t"))).isEmpty();
    assertThat(commits.getLast().offset()).isOne();
  }

  @Test
  void anOpenBatchIsNotSentWithAnotherSecret() {
    reply = new CompletableFuture<>();
    write(0, 0, "a b");

    assertThatThrownBy(() -> join("other"))
        .isInstanceOf(Failure.class)
        .hasMessageContaining("Offsets 0 to 0 of t/0");
  }

  @Test
  void theOffsetOfAQuietPartitionIsCommittedAgain() {
    write(0, 0, "a b");
    OffsetAndMetadata last = commits.getLast();
    commits.clear();

    member.stop();
    member.consume(List.of("t"));

    assertThat(commits).contains(last);
  }

  @Test
  void aMemberThatTheGroupHasForgottenGoesOn() {
    consumer.setPollException(new UnknownMemberIdException("Not aware of this member."));

    write(0, 0, "a b");

    assertThat(bodies).containsExactly("a b");
  }

  @Test
  void aMemberThatWakesDoesNotMoveTheGroupsOffsetBack() {
    write(0, 0, "a b");
    OffsetAndMetadata ofAnother = Checkpoint.at(50, topicId).toCommit();
    commits.add(ofAnother);

    write(1, 0, "c d");

    assertThat(commits.getLast()).isEqualTo(ofAnother);
    assertThat(bodies).containsExactly("a b");
    assertThat(consumer.position(PARTITION)).isEqualTo(50);
  }

  @Test
  void onlyTheProtocolThatFencesAPausedMembersCommitIsUsed() throws IOException {
    var options =
        CommandLine.populateCommand(
            new KafkaOptions(), "--bootstrap=kafka:9092", "-Xgroup.protocol=consumer");

    assertThat(options.ofConsumer()).containsEntry("group.protocol", "classic");
    assertThat(options.asksForAnotherProtocol()).isTrue();
  }

  @Test
  void anOpenBatchIsNotSentAfterAWeek() {
    var old = new BatchIntent("p", 0, 0, 1, 0, "secret", 1_000_000_000_000L);
    commits.add(new Checkpoint(0, Optional.empty(), topicId, old).toCommit());

    assertThatThrownBy(() -> join("secret")).hasMessageContaining("over a week ago");
  }

  @Test
  void aGroupThatKafkaHasForgottenDoesNotBeginAgain() {
    write(0, 0, "a b", "c d");
    commits.clear();

    assertThatThrownBy(() -> join("secret"))
        .isInstanceOf(Failure.class)
        .hasMessageContainingAll("no offsets in t", "--init earliest", "kafka-consumer-groups");
  }

  @Test
  void noPropertyMakesAForgottenGroupBeginAgain() throws IOException {
    assertThatThrownBy(() -> withReset("earliest").ofConsumer()).hasMessageContaining("--init");
    assertThat(withReset("none").ofConsumer()).containsEntry("auto.offset.reset", "none");
  }

  @Test
  void aPartitionThatWasAddedIsReadFromItsBeginning() {
    write(0, 0, "a b");
    var added = new TopicPartition("t", 1);
    consumer.updateBeginningOffsets(Map.of(added, 0L));

    consumer.rebalance(List.of(PARTITION, added));
    member.turn();

    assertThat(consumer.position(added)).isZero();
  }

  @Test
  void anOffsetThatWasCopiedFromAnotherKafkaClusterIsRefusedUntilItIsSet() {
    topicId = "west/second-id";
    String metadata = Checkpoint.at(9, "east/first-id").toCommit().metadata();
    for (long translated : List.of(9L, 7L)) {
      commits.add(new OffsetAndMetadata(translated, metadata));
      assertThatThrownBy(() -> join("secret")).hasMessageContaining("another Kafka cluster");
    }

    commits.add(new OffsetAndMetadata(7));
    join("secret");

    assertThat(consumer.position(PARTITION)).isEqualTo(7);
  }

  @Test
  void anOffsetThatNamesNoClusterStillHolds() {
    write(0, 0, "a b");
    topicId = "east/" + topicId;

    join("secret");

    assertThat(consumer.position(PARTITION)).isOne();
  }

  @Test
  void theOffsetPassesATransactionsMarkerSoThatItsDeletionIsNoGap() {
    write(0, 0, "a b");
    markers.add(new ConsumerRecords<>(Map.of(), Map.of(PARTITION, new OffsetAndMetadata(2))));

    member.turn();

    assertThat(commits.getLast().offset()).isEqualTo(2);
  }

  @Test
  void afterACommitWithoutAReplyNothingIsCommittedUntilTheMemberHasJoinedAgain() {
    holdsCommits = true;
    consumer.addRecord(record(0, 0, "a b"));
    member.turn();
    holdsCommits = false;
    int before = commits.size();

    member.turn();
    assertThat(commits).hasSize(before);
    assertThat(consumer.assignment()).isEmpty();

    consumer.rebalance(List.of(PARTITION));
    member.turn();
    write(0, 0, "a b");
    assertThat(bodies).containsExactly("a b");
  }

  @Test
  void anOwnCommitThatArrivesLateIsOverwritten() {
    write(0, 0, "a b");
    OffsetAndMetadata late = commits.get(commits.size() - 2);
    write(1, 0, "c d");
    commits.add(late);

    write(2, 0, "e f");

    assertThat(commits.getLast().offset()).isEqualTo(3);
    assertThat(bodies).containsExactly("a b", "c d", "e f");
  }

  @Test
  void aPartitionWithoutALeaderHoldsUpNoCommit() {
    reply = new CompletableFuture<>();
    write(0, 0, "a b");
    lacksLeader = true;
    int before = commits.size();

    join("secret");
    member.turn();

    assertThat(commits).hasSizeGreaterThan(before);
  }

  @Test
  void aTopicThatIsCreatedAgainAfterARebalanceIsReadFromItsBeginning() {
    write(0, 0, "old a");
    consumer.rebalance(List.of());
    commits.clear();
    topicId = "second-id";

    consumer.rebalance(List.of(PARTITION));
    member.turn();
    write(0, 0, "new a");

    assertThat(bodies).containsExactly("old a", "new a");
    assertThat(said.toString()).contains("created again");
  }

  @Test
  void anAddedPartitionBeginsBeforeItsDeletedMessagesSoThatTheyAreAGap() {
    var added = new TopicPartition("t", 1);
    consumer.updateBeginningOffsets(Map.of(added, 100L));

    consumer.rebalance(List.of(PARTITION, added));
    member.turn();

    assertThat(consumer.position(added)).isZero();
  }

  private static KafkaOptions withReset(String value) {
    return CommandLine.populateCommand(
        new KafkaOptions(), "--bootstrap=kafka:9092", "-Xauto.offset.reset=" + value);
  }

  /** A new process takes the partition over, at the group's last commit. */
  private void join(String secret) {
    consumer =
        new MockConsumer<>("none") {
          @Override
          public void commitSync(Map<TopicPartition, OffsetAndMetadata> offsets, Duration limit) {
            if (holdsCommits) {
              throw new TimeoutException("No reply.");
            }
            commits.addAll(offsets.values());
          }

          @Override
          public synchronized long position(TopicPartition partition, Duration limit) {
            if (lacksLeader) {
              throw new TimeoutException("No leader.");
            }
            return super.position(partition, limit);
          }

          @Override
          public synchronized ConsumerRecords<byte[], byte[]> poll(Duration limit) {
            ConsumerRecords<byte[], byte[]> next = markers.poll();
            return next == null ? super.poll(limit) : next;
          }

          @Override
          public Map<TopicPartition, OffsetAndMetadata> committed(
              Set<TopicPartition> partitions, Duration limit) {
            return commits.isEmpty() ? Map.of() : Map.of(PARTITION, commits.getLast());
          }
        };
    consumer.updateBeginningOffsets(Map.of(PARTITION, 0L));
    var totals = new Totals(new Terminal(Main.commands().setErr(new PrintWriter(said))));
    var reading = new ParseOptions(BodyFormat.EDGES, false, "", null, List.of(), Set.of(), 0);
    member =
        new GroupMember(
            consumer,
            new Positions(consumer, _ -> topicId, totals),
            new Workers(new MessageValidator(reading), secret, false)::open,
            (intent, batch) -> {
              intents.add(intent);
              bodies.add(new String(batch.body(), UTF_8));
              return reply;
            });
    consumer.subscribe(List.of("t"), member);
    consumer.rebalance(List.of(PARTITION));
    member.turn();
  }

  private void write(long offset, int epoch, String... values) {
    for (String value : values) {
      consumer.addRecord(record(offset++, epoch, value));
    }
    for (int turn = 0; turn < 6; turn++) {
      member.turn();
    }
  }

  private static ConsumerRecord<byte[], byte[]> record(long offset, int epoch, String value) {
    return new ConsumerRecord<>(
        "t",
        0,
        offset,
        0,
        TimestampType.CREATE_TIME,
        0,
        0,
        null,
        value.getBytes(UTF_8),
        new RecordHeaders(),
        Optional.of(epoch));
  }
}
