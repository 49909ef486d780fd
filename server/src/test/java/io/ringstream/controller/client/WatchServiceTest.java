package io.ringstream.controller.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.controller.protocol.WatchMessages.Definition;
import io.ringstream.controller.protocol.WatchMessages.GetWatch;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.config.Configs;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.service.ReplyMemory;
import io.ringstream.watch.PackedNameList;
import io.ringstream.watch.WatchLists;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WatchServiceTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final ManualRpc peers = new ManualRpc();
  private ControllerClient controller;

  @BeforeEach
  void connect(@TempDir Path data) {
    controller =
        new ControllerClient(
            Configs.of("c", 0, TestMetadata.members(1), data, Duration.ZERO, Duration.ZERO),
            new LoopRpc(peers, loop),
            TestMetadata.metadataCache(data, TestMetadata.founding(1)));
  }

  @Test
  void aWatchIsReadOnceItsTrueSizeHasBeenReserved() {
    var reserved = new ArrayList<Long>();

    var read =
        new WatchService(controller, null, null, loop)
            .definition("feed", new ReplyMemory(reserved::add));
    loop.runFor(0);
    peers.reply(GetWatch.class, get -> get.maxBytes() == 0, new Definition(10, null, null, "ann"));
    loop.runFor(0);
    assertThat(reserved).containsExactly(10L);
    var lists = new WatchLists(PackedNameList.of(List.of("a", "b")), null);
    peers.reply(
        GetWatch.class, get -> get.maxBytes() == 10, new Definition(10, lists, null, "ann"));
    loop.runFor(0);

    assertThat(read.resultNow().a()).containsExactly("a", "b");
  }
}
