package io.ringstream.directory;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.directory.DirectoryMessages.LookUp;
import io.ringstream.directory.DirectoryMessages.LookedUp;
import io.ringstream.forest.EntityLookup;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.model.Label;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stage n has joined label n to label n + 1, so after n stages the root is label n. */
class EntityResolverTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final ManualRpc peers = new ManualRpc();

  @SuppressWarnings("NullAway.Init")
  private EntityResolver resolver;

  @BeforeEach
  void start(@TempDir Path data) {
    ClusterMetadata metadata = TestMetadata.laidOut(1, 0);
    var directory =
        new LabelLookupClient(
            new LoopRpc(peers, loop), TestMetadata.metadataCache(data, metadata), true);
    resolver = new EntityResolver(directory, metadata.forests().serving().id());
  }

  @Test
  void aChainIsFollowedOnlyOnce() {
    assertThat(labelsLookedUp(4)).containsExactly(0L, 1L, 2L, 3L, 4L);
    assertThat(labelsLookedUp(4)).containsExactly(0L, 4L);
    assertThat(labelsLookedUp(6)).containsExactly(0L, 4L, 5L, 6L);
  }

  @Test
  void aLookupThroughFewerStagesIgnoresWhatLaterStagesJoined() {
    labelsLookedUp(6);

    assertThat(labelsLookedUp(3)).containsExactly(0L, 3L);
  }

  /** Resolves label 0, and checks that it ends at the root. */
  private List<Long> labelsLookedUp(int retired) {
    var resolved = resolver.resolve(List.of(EntityLookup.of(new Label(0, 0))), retired, List.of());
    var labels = new ArrayList<Long>();
    while (!resolved.isDone()) {
      long label = ByteBuffer.wrap(peers.waiting(LookUp.class).getFirst().labels()).getLong();
      labels.add(label);
      peers.reply(LookUp.class, _ -> true, entryOf(label, retired));
      loop.runFor(0);
    }
    assertThat(resolved.join().getFirst().label()).isEqualTo(new Label(retired, 0));
    return labels;
  }

  private static LookedUp entryOf(long label, int retired) {
    var entry = ByteBuffer.allocate(28).putInt(0);
    if (label < retired) {
      entry.putInt((int) label).putInt(0).putLong(label + 1).putLong(0);
    } else {
      entry.putInt(retired - 1).putInt(Integer.MIN_VALUE).putLong(retired + 1).putLong(0);
    }
    return new LookedUp(entry.array());
  }
}
