package io.ringstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.fair.Sender;
import io.ringstream.link.Batch;
import io.ringstream.link.PackedChunk;
import io.ringstream.net.Endpoint;
import io.ringstream.net.ManualLoop;
import io.ringstream.net.ManualPeers;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Plans;
import io.ringstream.shard.ShardMessages.Save;
import io.ringstream.shard.ShardMessages.Saved;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DispatchTest {
  /**
   * On another thread, a small last piece could take a seat in a carpool and another batch's reply.
   */
  @Test
  void theNextPieceOfABatchIsSentFromTheLoopAndNotByWhoeverBringsTheReply(@TempDir Path folder) {
    var loop = new ManualLoop();
    var peers = new ManualPeers();
    Briefing briefing = Plans.briefing(folder, Plans.founding(1));
    var dispatch = new Dispatch(new Endpoint(peers, loop), briefing, new SplittableRandom(1));
    var wholePiece = new PackedChunk(new byte[400 << 10]);
    dispatch.save(new Batch(null, new Sender("token", "client"), List.of(wholePiece, wholePiece)));
    loop.runFor(0);

    peers.reply(Save.class, _ -> true, new Saved(0));
    assertThat(peers.waiting(Save.class)).isEmpty();

    loop.runFor(0);
    assertThat(peers.waiting(Save.class)).hasSize(1);
  }

  @Test
  void aLaterPieceHasOnlyTheTimeThatIsLeft(@TempDir Path folder) {
    var loop = new ManualLoop();
    var peers = new ManualPeers();
    Briefing briefing = Plans.briefing(folder, Plans.founding(1));
    var dispatch = new Dispatch(new Endpoint(peers, loop), briefing, new SplittableRandom(1));
    var wholePiece = new PackedChunk(new byte[400 << 10]);
    dispatch.save(
        new Batch(null, new Sender("token", "client"), List.of(wholePiece, wholePiece)), 3_000);
    loop.runFor(1_000);

    peers.reply(Save.class, first -> first.patienceMillis() == 3_000, new Saved(0));
    loop.runFor(0);
    assertThat(peers.waiting(Save.class)).extracting(Save::patienceMillis).containsExactly(2_000L);
  }
}
