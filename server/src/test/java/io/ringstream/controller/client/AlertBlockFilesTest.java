package io.ringstream.controller.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.controller.protocol.AlertBlockMessages.ReadAlertBlock;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.config.Configs;
import io.ringstream.platform.disk.ChecksummedFile;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.watch.AlertLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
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
    var endpoint = new LoopRpc(peers, loop);
    MetadataCache cache = TestMetadata.metadataCache(data, TestMetadata.founding(1));
    var config = Configs.of("c", 0, TestMetadata.members(1), data, Duration.ZERO, Duration.ZERO);
    new AlertBlockFiles(endpoint, cache, new ControllerClient(config, endpoint, cache), data);
    assertThat(read()).isCompletedExceptionally();

    Files.delete(file);
    ChecksummedFile.write(
        file, AlertBlockFiles.MAGIC, CborCodec.encode(new AlertBlockFiles.Contents(block)));
    loop.runFor(10_000);

    assertThat(read().resultNow().hash()).isEqualTo(block.hash());
  }

  private CompletableFuture<AlertLog.Block> read() {
    var reply = peers.ask(new ReadAlertBlock(0, block.hash()));
    loop.runFor(1);
    return reply;
  }
}
