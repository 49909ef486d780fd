package io.ringstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.controller.Invitations.Invitation;
import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.protocol.ControllerMessages.AskIncarnation;
import io.ringstream.controller.protocol.ControllerMessages.GetMetadata;
import io.ringstream.controller.protocol.ControllerMessages.MetadataResponse;
import io.ringstream.controller.state.ControllerStateMachine;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.MetadataUpdate;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.config.ConfigFile;
import io.ringstream.platform.config.ConfigKey;
import io.ringstream.platform.config.FoundingPermit;
import io.ringstream.platform.config.NodeAddress;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.raft.ManualLog;
import io.ringstream.platform.raft.RaftReplicaHandle;
import io.ringstream.platform.raft.RecoveryEpoch;
import io.ringstream.platform.raft.ReplicatedLog;
import io.ringstream.platform.raft.ReplicatedStateMachine;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.platform.rpc.RpcException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node 0 has an empty disk, and its settings list only itself and node 1. */
class ClusterFounderTest {
  private static final Set<Integer> BOTH = Set.of(0, 1);
  private static final Instant NOW = Instant.parse("2027-01-01T00:00:00Z");

  private final ManualRpc peers = new ManualRpc();
  private final ManualEventLoop loop = new ManualEventLoop();
  private NodeConfig config;
  private MetadataCache cache;
  private RaftReplicaHandle<Boolean, ControllerStateMachine> replica;
  private ClusterFounder founder;

  @BeforeEach
  void start(@TempDir Path home) {
    config =
        ConfigFile.blank(home.resolve("node.conf"))
            .with(ConfigKey.CLUSTER, "c")
            .with(ConfigKey.ID, "0")
            .withMembers(TestMetadata.members(2))
            .config();
    DurableFiles.createDirectories(config.data());
    cache = new MetadataCache(config.data().resolve("plan"));
    var endpoint = new LoopRpc(peers, loop);
    var client = new ControllerClient(config, endpoint, cache);
    replica =
        new RaftReplicaHandle<>(
            -1, config.data(), 0, ClusterFounderTest::open, loop, ControllerStateMachine::new);
    founder =
        new ClusterFounder(config, loop, client, replica, TestMetadata.founding(2)::key, () -> NOW);
    new Invitations(config, endpoint, cache, client);
  }

  @Test
  void onlyAPermitWithTheNodesTimeVouchesForIt() throws Exception {
    Files.createFile(config.data().resolve(FoundingPermit.FILE));
    assertThat(founder.firstTimeTrust().isChecked()).isFalse();

    FoundingPermit.inData(config).grant(NOW.minusSeconds(3_600));
    assertThat(founder.firstTimeTrust().isChecked()).isFalse();

    FoundingPermit.besideSettings(config).grant(NOW.minusSeconds(60));
    assertThat(founder.firstTimeTrust().isChecked()).isTrue();
    assertThat(founder.firstTimeTrust().at(NOW.plusSeconds(3_600).toEpochMilli()).isChecked())
        .as("if most other members have another time")
        .isFalse();
  }

  @Test
  void aPermitLastsOnlyUntilTheNodeKnowsOfACluster() {
    assertThat(founder.cofounders()).isEmpty();
    FoundingPermit.inData(config).grant(NOW);
    FoundingPermit.besideSettings(config).grant(NOW);
    assertThat(founder.cofounders()).isEqualTo(BOTH);

    founder.noteCluster();

    assertThat(FoundingPermit.inData(config).isValid()).isFalse();
    assertThat(FoundingPermit.besideSettings(config).isValid()).isFalse();
  }

  @Test
  void noLogIsOpenedUntilEveryMemberHasAPermit() {
    hear(BOTH, Set.of());
    assertThat(replica.taken()).isEmpty();

    hear(BOTH, BOTH);
    assertThat(replica.taken()).isPresent();
  }

  @Test
  void aPermitThatCameWithTheSettingsCountsOnlyIfNoLivingMemberCalls() {
    FoundingPermit.besideSettings(config).grant(NOW);
    assertThat(founder.cofounders()).isEmpty();
    loop.runFor(ClusterFounder.LISTEN_MILLIS);
    assertThat(founder.cofounders()).isEqualTo(BOTH);

    NodeAddress caller = TestMetadata.members(3).getLast();
    peers.ask(new Invitation(caller));
    loop.runFor(0);

    assertThat(founder.cofounders()).isEmpty();
    assertThat(peers.addressOf(2)).isEqualTo(caller);
    assertThat(peers.waiting(GetMetadata.class)).hasSize(1);
  }

  @Test
  void onlyAMemberCallsTheOthers() {
    loop.runFor(ClusterFounder.LISTEN_MILLIS);
    assertThat(peers.waiting(Invitation.class)).isEmpty();

    cache.adopt(MetadataUpdate.pageFor(0, TestMetadata.founding(7), 0));
    loop.runFor(ClusterFounder.LISTEN_MILLIS);

    assertThat(peers.waiting(Invitation.class)).hasSizeGreaterThanOrEqualTo(7);
  }

  @Test
  void aNodeThatMissedAMembersNewAddressLearnsItFromThatMembersCall() {
    cache.adopt(MetadataUpdate.pageFor(0, TestMetadata.founding(4), 0));
    loop.runFor(0);
    var moved = new NodeAddress(1, "elsewhere", 1, 2);

    peers.ask(new Invitation(moved));
    loop.runFor(0);
    assertThat(peers.addressOf(1)).as("while the old address may answer").isNotEqualTo(moved);

    peers.fail(AskIncarnation.class, RpcException.declined("out of reach"));
    loop.runFor(0);
    assertThat(peers.addressOf(1)).isEqualTo(moved);
  }

  private void hear(Set<Integer> first, Set<Integer> second) {
    founder.lookForCluster();
    for (Set<Integer> cofounders : List.of(first, second)) {
      peers.reply(GetMetadata.class, _ -> true, new MetadataResponse(null, cofounders, false, ""));
    }
    loop.runFor(0);
    founder.lookForCluster();
    loop.runFor(0);
  }

  private static <R> ReplicatedLog<R> open(
      int group,
      Path folder,
      List<Integer> members,
      RecoveryEpoch epoch,
      long snapshotBytes,
      ReplicatedStateMachine<R> machine) {
    return new ManualLog<>(machine);
  }
}
