package io.ringstream.query.links;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ReplicaPlacement;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.shard.index.IndexMessages.IndexLag;
import io.ringstream.shard.index.IndexMessages.ReadIndexLag;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaChoiceTest {
  @Test
  void aReplicaWithoutAnIndexIsTheLastResort(@TempDir Path folder) {
    var loop = new ManualEventLoop();
    var peers = new ManualRpc();
    ClusterMetadata metadata =
        TestMetadata.founding(3).withPlacement(0, ReplicaPlacement.at(List.of(0, 1, 2)));
    var choice =
        new ReplicaChoice(new LoopRpc(peers, loop), TestMetadata.metadataCache(folder, metadata));
    assertThat(choice.best(0)).isZero();

    CompletableFuture<?> compared = choice.compare(0, 30_000_000);
    for (long lag : new long[] {30_000_000, 40_000, 10_000}) {
      peers.reply(ReadIndexLag.class, _ -> true, new IndexLag(lag));
    }
    loop.runFor(0);

    assertThat(compared).isCompleted();
    var asked = new ArrayList<Integer>();
    while (!asked.contains(0)) {
      asked.add(choice.best(0));
      choice.noteFailure(asked.getLast());
    }
    assertThat(asked).containsExactly(1, 2, 1, 2, 1, 2, 1, 2, 0);
  }
}
