package io.ringstream.platform.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.platform.loop.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The seat's logs stop as soon as they are open, and its loop runs each task at once. */
class RaftReplicaHandleTest implements ReplicatedLog.Factory, EventLoop {
  private static final List<Integer> MEMBERS = List.of(0, 1, 2);

  private final RaftReplicaHandle<String, Text> replicaHandle =
      new RaftReplicaHandle<>(0, Path.of("unused"), 0, this, this, Text::new);
  private final List<RecoveryEpoch> opened = new ArrayList<>();
  private boolean readsFail;
  private boolean goesFirst;
  private boolean openedFirst;

  @Test
  void aLogIsVouchedForOnlyTheFirstTimeThatItIsOpenedInAnEpoch() {
    replicaHandle.take(
        MEMBERS, new RecoveryEpoch(1, LogEntryId.NONE, true, RecoveryEpoch.Kind.WITNESSED));
    replicaHandle.take(
        MEMBERS, new RecoveryEpoch(1, LogEntryId.NONE, true, RecoveryEpoch.Kind.WITNESSED));
    replicaHandle.take(
        MEMBERS, new RecoveryEpoch(2, LogEntryId.NONE, true, RecoveryEpoch.Kind.WITNESSED));

    assertThat(opened).extracting(RecoveryEpoch::vouched).containsExactly(true, false, true);
  }

  @Test
  void otherThreadsGiveWayOnlyWhileALogIsOpened() {
    replicaHandle.take(MEMBERS, RecoveryEpoch.FIRST);

    assertThat(openedFirst).isTrue();
    assertThat(goesFirst).isFalse();
  }

  @Test
  void aLogThatWasOpenStaysClosedWhileReadsFail() {
    replicaHandle.take(MEMBERS, RecoveryEpoch.FIRST);
    readsFail = true;
    replicaHandle.take(MEMBERS, RecoveryEpoch.FIRST);
    replicaHandle.take(MEMBERS, RecoveryEpoch.FIRST);
    assertThat(replicaHandle.taken()).isEmpty();

    readsFail = false;
    replicaHandle.take(MEMBERS, RecoveryEpoch.FIRST);

    assertThat(opened).hasSize(2);
  }

  @Override
  public void requireReadable(Path folder) {
    if (readsFail) {
      throw new UncheckedIOException(new IOException("Input/output error"));
    }
  }

  @Override
  @SuppressWarnings("unchecked") // The seat calls only isAlive and close.
  public <R> ReplicatedLog<R> open(
      int group,
      Path folder,
      List<Integer> members,
      RecoveryEpoch epoch,
      long snapshotBytes,
      ReplicatedStateMachine<R> machine) {
    opened.add(epoch);
    openedFirst = goesFirst;
    return (ReplicatedLog<R>)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {ReplicatedLog.class}, (_, _, _) -> false);
  }

  @Override
  public Runnable goFirst() {
    goesFirst = true;
    return () -> goesFirst = false;
  }

  @Override
  public long nowMillis() {
    return 0;
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public void after(long millis, Runnable task) {
    task.run();
  }
}
