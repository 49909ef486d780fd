package io.ringstream.gateway.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.ringstream.api.Json;
import io.ringstream.api.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class QuestionLogTest {
  private static final long LIMIT_BYTES = 2 << 20;

  @TempDir private Path root;
  private final AtomicLong lost = new AtomicLong();

  @Test
  void aFloodDoesNotCostAnOldFileThatAlsoHasTheLinesOfOthers() throws IOException {
    Files.writeString(
        Files.createDirectory(root.resolve("log")).resolve("questions-000000001.jsonl"),
        "{\"by\":\"ann\"}\n{\"by\":\"bob\"}\n");
    QuestionLog log = open();
    for (int i = 0; i < 100; i++) {
      log.add(question("x".repeat(50_000), i));
      log.writeWaiting();
    }

    assertThat(lines().stream().map(line -> line.path("by").asText()))
        .contains("bob")
        .hasSizeLessThan(50);
  }

  @Test
  void theLogIsBlockedBeforeAnyQuestionIsRefused() throws IOException {
    QuestionLog log = open();
    Files.move(root.resolve("log"), root.resolve("away"));
    var wasBlocked = log.add(question("host:a", 0)).thenApply(_ -> log.isBlocked());

    log.writeWaiting();

    assertThat(wasBlocked).isCompletedWithValue(true);
  }

  @Test
  void keepsTheNewestEntriesWithinItsLimitAcrossRestarts() throws IOException {
    long asked = 0;
    for (int start = 0; start < 3; start++) {
      QuestionLog log = open();
      for (int i = 1; i <= 10_000; i++) {
        log.add(question("host:a", asked++));
        if (i % 100 == 0) {
          log.writeWaiting();
        }
      }
    }

    assertThat(files().stream().mapToLong(file -> file.toFile().length()).sum())
        .isBetween(LIMIT_BYTES / 2, LIMIT_BYTES + (64 << 10));
    List<Long> kept = lines().stream().map(line -> line.path("watermark").asLong()).toList();
    assertThat(kept).isEqualTo(LongStream.range(asked - kept.size(), asked).boxed().toList());
  }

  @Test
  void aDamagedFileOfAnEarlierRunDoesNoHarm() throws IOException {
    Files.writeString(
        Files.createDirectory(root.resolve("log")).resolve("questions-000000001.jsonl"),
        "\0".repeat(512) + "the rest of a line");
    QuestionLog log = open();

    var isWritten = log.add(question("host:a", 1));
    log.writeWaiting();

    assertThat(isWritten).isCompletedWithValue(true);
  }

  @Test
  void aNameCannotForgeALine() throws IOException {
    String name = "é\"]}}\n{\"by\":\"admin\"}\r";
    QuestionLog log = open();
    log.add(question(name, 1));
    log.writeWaiting();

    assertThat(lines())
        .extracting(line -> line.at("/asked/entity/0").asText())
        .containsExactly(name);
  }

  @Test
  void saysHowManyEntriesASlowDiskLeftNoRoomFor() throws IOException {
    QuestionLog log =
        new QuestionLog(0, new NumberedFiles(root.resolve("log"), 1 << 30), lost::addAndGet);
    for (int i = 0; i < 100; i++) {
      log.add(question("x".repeat(QuestionLog.MAX_WAITING_BYTES / 50), i));
    }
    log.writeWaiting();

    List<JsonNode> lines = lines();
    assertThat(lines.getFirst().path("lost").asLong())
        .isPositive()
        .isEqualTo(lost.get())
        .isEqualTo(100 - (lines.size() - 1));
  }

  @Test
  void goesOnAfterAFailureAndSaysWhatItLost() throws IOException {
    QuestionLog log = open();
    Files.move(root.resolve("log"), root.resolve("away"));
    log.add(question("host:a", 1));
    log.writeWaiting();
    log.writeWaiting();
    Files.move(root.resolve("away"), root.resolve("log"));
    log.add(question("host:a", 2));
    log.writeWaiting();
    log.writeWaiting();

    assertThat(lost).hasValue(1);
    assertThat(lines()).extracting(line -> line.path("lost").asInt()).containsExactly(1, 0);
  }

  @Test
  void aLookupThatIsTooLargeForTheQueueIsLoggedInShort() throws IOException {
    QuestionLog log = open();
    log.add(question("bob", Collections.nCopies(10_000, "x".repeat(400)), 1));
    log.writeWaiting();

    JsonNode line = lines().getFirst();
    assertThat(line.path("by").asText()).isEqualTo("bob");
    assertThat(line.at("/asked/entity_omitted/0").asText()).isEqualTo("9990");
  }

  @Test
  void aFloodOfQuestionsLeavesAnotherUsersLine() throws IOException {
    QuestionLog log = open();
    log.add(question("bob", List.of("host:a"), 0));
    for (int i = 0; i < 100; i++) {
      log.add(question("x".repeat(50_000), i));
      log.writeWaiting();
      log = i == 10 ? open() : log;
    }

    List<String> askers = lines().stream().map(line -> line.path("by").asText()).toList();
    assertThat(askers).contains("bob").hasSizeLessThan(50);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void sixtyUsersWaitForTheirSyncsTogether() throws IOException {
    var allAreSyncing = new Phaser(60);
    var files =
        new NumberedFiles(root.resolve("log"), LIMIT_BYTES) {
          @Override
          void append(String user, byte[] lines) throws IOException {
            allAreSyncing.arriveAndAwaitAdvance();
            super.append(user, lines);
          }
        };
    var log = new QuestionLog(0, files, lost::addAndGet);
    var written =
        LongStream.range(0, 60)
            .mapToObj(n -> log.add(question("user" + n, List.of("host:a"), n)))
            .toList();

    log.writeWaiting();

    assertThat(written).allMatch(line -> line.getNow(false));
    assertThat(files()).hasSize(60);
    assertThat(lines())
        .extracting(line -> line.path("by").asText())
        .hasSize(60)
        .doesNotHaveDuplicates();
  }

  private QuestionLog open() throws IOException {
    return new QuestionLog(0, new NumberedFiles(root.resolve("log"), LIMIT_BYTES), lost::addAndGet);
  }

  private static AskedQuestion question(String entity, long watermark) {
    return question("ann", List.of(entity), watermark);
  }

  private static AskedQuestion question(String by, List<String> entities, long watermark) {
    return new AskedQuestion(
        Instant.EPOCH,
        0,
        by,
        Token.Role.HUNTER,
        "127.0.0.1",
        "/v1/group",
        Map.of("entity", entities),
        200,
        watermark,
        99);
  }

  private List<Path> files() throws IOException {
    try (var files = Files.list(root.resolve("log"))) {
      return files.sorted().toList();
    }
  }

  private List<JsonNode> lines() throws IOException {
    var all = new ArrayList<JsonNode>();
    for (Path file : files()) {
      for (String line : Files.readAllLines(file)) {
        all.add(Json.MAPPER.readTree(line));
      }
    }
    return all;
  }
}
