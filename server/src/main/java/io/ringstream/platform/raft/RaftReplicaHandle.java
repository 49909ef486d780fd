package io.ringstream.platform.raft;

import static java.util.Objects.requireNonNull;

import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.raft.ReplicatedLog.Growth;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens and closes this node's replica of one Raft group, as the metadata assigns and removes it.
 * Opening and closing a log block, so they run on the maintenance loop. One other loop requests
 * them, and may repeat its requests.
 */
public final class RaftReplicaHandle<R, M extends ReplicatedStateMachine<R>> {
  /** The subfolder that keeps files which may be damaged, until good copies have replaced them. */
  public static final String ASIDE = "aside";

  private static final Logger LOG = LoggerFactory.getLogger(RaftReplicaHandle.class);

  private static final long FAILED_READS_MILLIS = 60_000;

  private final int group;
  private final Path folder;
  private final long snapshotBytes;
  private final ReplicatedLog.Factory logs;
  private final EventLoop maintenance;
  private final Supplier<M> newMachine;
  private volatile @Nullable Open<R, M> taken;
  private volatile boolean changing;
  private volatile boolean waitsForJoiners;
  private volatile @Nullable LogEntryId floor;
  private boolean vacated;
  private boolean warned;
  private int openedEpoch = -1;
  private long patientUntilMillis = Long.MIN_VALUE;

  public record Open<R, M>(ReplicatedLog<R> log, M machine) {}

  public RaftReplicaHandle(
      int group,
      Path folder,
      long snapshotBytes,
      ReplicatedLog.Factory logs,
      EventLoop maintenance,
      Supplier<M> newMachine) {
    this.group = group;
    this.folder = folder;
    this.snapshotBytes = snapshotBytes;
    this.logs = logs;
    this.maintenance = maintenance;
    this.newMachine = newMachine;
  }

  /**
   * Moves a damaged folder aside. It is kept because, if every replica were damaged at once, it
   * would be the only data left.
   */
  public static void setAside(Path damaged) {
    setAside(damaged, requireNonNull(damaged.getParent()));
  }

  /** Durably moves a folder from anywhere within a replica's folder to its {@link #ASIDE}. */
  public static void setAside(Path damaged, Path replica) {
    Path aside = replica.resolve(ASIDE);
    DurableFiles.createDirectories(aside);
    try (Stream<Path> earlier = Files.list(aside)) {
      // An operator may have removed one, so the count alone could give a name that is taken.
      long number = earlier.count();
      while (Files.exists(aside.resolve(number + "-" + damaged.getFileName()))) {
        number++;
      }
      Files.move(damaged, aside.resolve(number + "-" + damaged.getFileName()));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    DurableFiles.syncDirectory(aside);
    DurableFiles.syncDirectory(requireNonNull(damaged.getParent()));
  }

  public Optional<Open<R, M>> taken() {
    return Optional.ofNullable(taken);
  }

  /** The epoch in which the log that is taken was opened. Only for the loop that takes it. */
  public int openedEpoch() {
    return openedEpoch;
  }

  /** Whether this node has left the group, and the replica's folder is deleted. */
  public boolean isVacated() {
    return vacated && !changing;
  }

  /** Whether it has begun to leave. Until it is through, the old log may still answer a leader. */
  public boolean isLeaving() {
    return vacated && changing;
  }

  /** Whether the log, which is not open, has one member and may be a copy. Blocks. */
  public boolean isCopyOfOneMember() {
    Path log = folder.resolve("log");
    try {
      return logs.isCopy(log) && logs.hasOneMember(log);
    } catch (UncheckedIOException _) {
      // Opening the log deals with the failure.
      return true;
    }
  }

  public boolean hasLog() {
    return Files.exists(folder.resolve("log"));
  }

  public boolean leadsAlone() {
    return taken()
        .filter(now -> now.log().isLeader() && now.log().members().size() == 1)
        .isPresent();
  }

  public void take(List<Integer> members, RecoveryEpoch epoch) {
    take(members, List.of(), false, epoch);
  }

  /**
   * Opens the log, or opens it again if it has stopped, must be replayed, or a new epoch has begun.
   *
   * @param joiners of a group whose only member is this one. They may have joined already.
   * @param settled whether the group is known to have committed those members
   */
  public void take(
      List<Integer> members, List<Integer> joiners, boolean settled, RecoveryEpoch epoch) {
    Open<R, M> now = taken;
    if (!changing
        && (now == null
            || !now.log().isAlive()
            || now.machine().needsReplay()
            || epoch.number() != openedEpoch)) {
      // A log that is opened a second time may have been set aside, with its votes.
      RecoveryEpoch opening = epoch.number() == openedEpoch ? epoch.unvouched() : epoch;
      boolean hasBeenOpen = now != null;
      openedEpoch = epoch.number();
      vacated = false;
      change(
          () -> {
            Path log = folder.resolve("log");
            if (waitsForReads(log, hasBeenOpen)) {
              return;
            }
            boolean isLost = logs.setAsideIfUnreadable(group, log, members);
            // After a power cut, retrying senders would take most of the core.
            Runnable stepBack = maintenance.goFirst();
            boolean lacksMembers = members.size() > 1 && logs.hasOneMember(log);
            boolean outgrown =
                lacksMembers && (settled || logs.growthOf(group, members) == Growth.SHOWN);
            if (lacksMembers && !outgrown && !logs.trustsDisk()) {
              warnOfWait(log, members);
              stepBack.run();
              return;
            }
            Growth growth =
                !joiners.isEmpty() && (logs.hasOneMember(log) || logs.isEmpty(log))
                    ? logs.growthOf(group, joiners)
                    : Growth.DENIED;
            waitsForJoiners = growth == Growth.UNKNOWN && !mayLeadAlone(log);
            if (waitsForJoiners) {
              warnOfWait(log, joiners);
              stepBack.run();
              return;
            }
            floor = null;
            boolean hasBeenJoined = growth == Growth.SHOWN;
            outgrown |= hasBeenJoined;
            if (outgrown && Files.exists(log)) {
              LOG.warn(
                  "The log in {} is from before its group had other members, and will be copied from them",
                  log);
              setAside(log);
            }
            M machine = newMachine.get();
            taken =
                new Open<>(
                    logs.open(
                        group,
                        log,
                        hasBeenJoined
                            ? Stream.concat(members.stream(), joiners.stream()).toList()
                            : members,
                        outgrown || isLost ? opening.unvouched() : opening,
                        snapshotBytes,
                        machine),
                    machine);
            stepBack.run();
          });
    }
  }

  /** On a node that has been running, a failed read is more likely to pass than to be damage. */
  private boolean waitsForReads(Path log, boolean hasBeenOpen) {
    if (hasBeenOpen) {
      patientUntilMillis = maintenance.nowMillis() + FAILED_READS_MILLIS;
    }
    try {
      if (maintenance.nowMillis() < patientUntilMillis) {
        logs.requireReadable(log);
      }
      return false;
    } catch (UncheckedIOException failure) {
      if (hasBeenOpen) {
        LOG.warn("{}, so it stays closed for now", failure.getMessage());
      }
      return true;
    }
  }

  /** Whether a sole member's log stays closed, because a silent joiner may have a later one. */
  public boolean waitsForJoiners() {
    return waitsForJoiners;
  }

  /** Ends that wait if the log reaches that entry, the last that the group's witness acted on. */
  public void learnFloor(LogEntryId acknowledged) {
    if (waitsForJoiners) {
      floor = acknowledged;
    }
  }

  private boolean mayLeadAlone(Path log) {
    LogEntryId known = floor;
    return logs.trustsDisk() || (known != null && logs.reaches(log, known));
  }

  private void warnOfWait(Path log, List<Integer> members) {
    if (!warned) {
      warned = true;
      LOG.warn(
          "The log in {} has one member, and may be from before its group grew. It stays closed until one of nodes {} says so: start them, or set trust-disk if the others never joined",
          log,
          members);
    }
  }

  public void scrub() {
    maintenance.execute(() -> taken().ifPresent(now -> now.log().scrub()));
  }

  /** Closes the log, and deletes all of this replica. */
  public void leave() {
    if (!changing && !vacated) {
      vacated = true;
      change(() -> DurableFiles.deleteTree(folder));
    }
  }

  private void change(Runnable afterClosing) {
    Open<R, M> old = taken;
    taken = null;
    changing = true;
    maintenance.execute(
        () -> {
          if (old != null) {
            old.log().close();
            old.machine().close();
          }
          afterClosing.run();
          changing = false;
        });
  }
}
