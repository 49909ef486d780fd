package io.ringstream.platform.raft;

import static io.ringstream.platform.raft.InProcessGroup.FOUNDERS;
import static io.ringstream.platform.raft.InProcessGroup.await;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.raft.RaftMessages.AskVote;
import io.ringstream.platform.raft.RaftMessages.Rejoin;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** All members are down, and one's file names node 3 for node 2. Its log no longer has the list. */
@Timeout(120)
class DamagedMembersTest {
  private InProcessGroup group;
  private Path own;

  @BeforeEach
  void damage(@TempDir Path folder) throws Exception {
    group = new InProcessGroup(folder);
    group.found();
    group.log(0).erase().join();
    FOUNDERS.forEach(group::stop);
    own = RaftLogVerifier.foldersIn(group.folderOf(0)).getFirst();
    Path file = own.resolve(RaftLogVerifier.MEMBERS);
    LogEntryProto.Builder entry = LogEntryProto.parseFrom(Files.readAllBytes(file)).toBuilder();
    var list = entry.getConfigurationEntryBuilder().clearPeers();
    GroupReconfigurer.peers(List.of(0, 1, 3)).forEach(it -> list.addPeers(it.getRaftPeerProto()));
    Files.write(file, entry.build().toByteArray());
  }

  @AfterEach
  void stop() {
    group.close();
  }

  @Test
  void theMemberLearnsTheRightListFromOneThatItHasAlreadyHeard() throws Exception {
    var asked = new AtomicInteger();
    group.network =
        (from, to, request) -> {
          asked.addAndGet(from == 0 && to == 1 && request instanceof Rejoin ? 1 : 0);
          return !(request instanceof AskVote);
        };
    List.of(1, 2, 0).forEach(node -> group.open(node, RecoveryEpoch.ONLY));
    await(() -> asked.get() > 0);

    group.network = InProcessGroup.Network.SOUND;

    group.awaitText(FOUNDERS, "first ");
  }

  @Test
  void theDamageIsFound() {
    assertThatThrownBy(() -> LogRecovery.plan(own, false)).isInstanceOf(CorruptFileException.class);
  }
}
