package io.ringstream.controller.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.controller.protocol.WitnessMessages.AskWhoKnowsMore;
import io.ringstream.controller.protocol.WitnessMessages.WitnessesAhead;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.platform.rpc.RpcException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 0 has an older disk, node 1 lags, and node 2 has the entry that node 3 has seen. */
class OlderDisksWarningTest {
  private static final List<Integer> MEMBERS = List.of(0, 1, 2);

  private final ManualRpc peers = new ManualRpc();
  private final ManualEventLoop loop = new ManualEventLoop();
  private final OlderDisksWarning warning = new OlderDisksWarning(new LoopRpc(peers, loop));

  @BeforeEach
  void hearTheFirstTwo() {
    warning.ask(MEMBERS);
    nextMemberLacksWhatWasSeenBy(3);
    nextMemberLacksWhatWasSeenBy(3);
  }

  @Test
  void nothingIsGivenUpBeforeTheLastMemberHasAnswered() {
    assertThat(warning.sentence().orElse("")).doesNotContain("despite-loss");
  }

  @Test
  void norWhileARunningMemberMayHaveTheChanges() {
    nextMemberLacksWhatWasSeenBy();

    assertThat(warning.sentence().orElseThrow())
        .contains("Nodes [2] may have them")
        .doesNotContain("despite-loss");
  }

  @Test
  void theLastResortIsNamedIfThatMemberIsAway() {
    peers.fail(AskWhoKnowsMore.class, RpcException.declined("out of reach"));
    loop.runFor(0);

    assertThat(warning.sentence().orElseThrow())
        .contains("start all of nodes [0, 1, 2]", "gone for good", "despite-loss");
  }

  @Test
  void orIfItLacksThemToo() {
    nextMemberLacksWhatWasSeenBy(3);

    assertThat(warning.sentence().orElseThrow()).contains("despite-loss");
  }

  private void nextMemberLacksWhatWasSeenBy(Integer... witnesses) {
    peers.reply(AskWhoKnowsMore.class, _ -> true, new WitnessesAhead(List.of(witnesses)));
    loop.runFor(0);
  }
}
