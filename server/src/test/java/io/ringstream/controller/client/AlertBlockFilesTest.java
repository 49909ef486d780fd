package io.ringstream.controller.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.controller.protocol.AlertBlockMessages.AlertBlocks;
import io.ringstream.controller.protocol.AlertBlockMessages.PullAlertBlocks;
import io.ringstream.controller.protocol.AlertBlockMessages.ReadAlertBlock;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.config.Configs;
import io.ringstream.platform.disk.ChecksummedFile;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.watch.AlertLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AlertBlockFilesTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final ManualRpc peers = new ManualRpc();
  private final AlertLog.Block block = new AlertLog.Block(3, new byte[] {1, 2, 3});

  /** A folder in a file's place fails every read, as a bad sector does. */
  @Test
  void aFileThatCanBeReadAgainIsServedAgain(@TempDir Path data) throws IOException {
    Path file =
        data.resolve(AlertBlockFiles.FOLDER).resolve(HexFormat.of().toHexDigits(block.hash()));
    Files.createDirectories(file);
    start(data, DiskLedger.unlimited());
    assertThat(read()).isCompletedExceptionally();

    Files.delete(file);
    ChecksummedFile.write(
        file, AlertBlockFiles.MAGIC, CborCodec.encode(new AlertBlockFiles.Contents(block)));
    loop.runFor(10_000);

    assertThat(read().resultNow().hash()).isEqualTo(block.hash());
  }

  @Test
  void aBlockIsWrittenOnlyOnceTheDiskHasRoom(@TempDir Path data) {
    DiskLedger ledger = DiskLedger.unlimited();
    ledger.measure(() -> new DiskLedger.Limits(400, 1_000, 0));
    start(data, ledger);

    offerBlock();
    assertThat(read()).isCompletedExceptionally();

    ledger.measure(() -> new DiskLedger.Limits(2_000, 1_000, 0));
    offerBlock();
    assertThat(read().resultNow().hash()).isEqualTo(block.hash());
  }

  private void start(Path data, DiskLedger ledger) {
    var endpoint = new LoopRpc(peers, loop);
    MetadataCache cache = TestMetadata.metadataCache(data, TestMetadata.founding(1));
    var config = Configs.of("c", 0, TestMetadata.members(1), data, Duration.ZERO, Duration.ZERO);
    new AlertBlockFiles(
        endpoint, cache, new ControllerClient(config, endpoint, cache), data, ledger);
  }

  private void offerBlock() {
    while (peers.waiting(PullAlertBlocks.class).isEmpty()) {
      assertThat(loop.nowMillis()).isLessThan(60_000);
      loop.runFor(100);
    }
    peers.reply(
        PullAlertBlocks.class,
        _ -> true,
        new AlertBlocks(new long[] {block.hash()}, List.of(block)));
    loop.runFor(1);
  }

  private CompletableFuture<AlertLog.Block> read() {
    var reply = peers.ask(new ReadAlertBlock(0, block.hash()));
    loop.runFor(1);
    return reply;
  }
}
