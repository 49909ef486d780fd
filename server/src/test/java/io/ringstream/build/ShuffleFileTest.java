package io.ringstream.build;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.controller.protocol.BuildMessages.BlockSource;
import io.ringstream.controller.protocol.BuildMessages.SentBlocks;
import io.ringstream.controller.protocol.BuildMessages.TaskId;
import io.ringstream.forest.bulk.Channel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShuffleFileTest {
  private static final BlockSource SOURCE =
      new BlockSource(0, new TaskId(2, 0, 0, 0), 0, Channel.EDGES);

  @TempDir Path folder;
  private Path path;
  private SentBlocks sent;

  @BeforeEach
  void write() {
    path = folder.resolve("edges");
    try (var writer = new ShuffleFile.Writer(Channel.EDGES, new SpillFile(path, _ -> {}))) {
      writer.add(9, UTF_8.encode("a"));
      writer.add(2, UTF_8.encode("b"));
      writer.add(9, UTF_8.encode("c"));
      sent = writer.finish();
    }
  }

  @Test
  void eachReceiverGetsItsOwnBlocksInTheOrderOfSending() throws IOException {
    assertThat(readAll(9)).isEqualTo("ac");
    assertThat(readAll(2)).isEqualTo("b");
    assertThat(readAll(ReadBlocks.ALL)).isEqualTo("bac");
    assertThat(IntStream.range(0, 100).filter(sent::includes)).containsExactly(2, 9);
  }

  @Test
  void noDamageGoesUnnoticed() throws IOException {
    byte[] intact = Files.readAllBytes(path);
    for (int at = 0; at < intact.length; at++) {
      byte[] flipped = intact.clone();
      flipped[at] ^= 1;
      for (byte[] damaged :
          List.of(
              flipped,
              Arrays.copyOf(intact, at),
              Arrays.copyOf(Arrays.copyOf(intact, at), intact.length))) {
        Files.write(path, damaged);
        assertThatThrownBy(
                () -> {
                  readAll(2);
                  readAll(9);
                })
            .isInstanceOf(IOException.class);
      }
    }
  }

  private String readAll(int receiver) throws IOException {
    var text = new StringBuilder();
    ReadBlocks.Blocks reply;
    do {
      reply = ShuffleFile.read(path, sent, new ReadBlocks(SOURCE, receiver, text.length(), 1));
      reply.blocks().forEach(block -> text.append(new String(block, UTF_8)));
    } while (reply.hasMore());
    return text.toString();
  }
}
