package io.ringstream.metadata;

import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import io.ringstream.platform.rpc.RpcException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a ring.
 *
 * @param head it holds no stage and keeps nothing on disk
 * @param firstStage the number of the first of {@code stages}; all before it have been retired
 * @param stages the stages that are in memory
 * @param homes null unless the generation has eras
 * @param term grows whenever the head or a stage's host is replaced, or a message is lost, within
 *     the ring epoch. It is a fencing token: messages of an older term are refused.
 */
public record RingAssignment(
    StageAssignment head,
    int firstStage,
    List<StageAssignment> stages,
    @Nullable HomeAssignment homes,
    @Since(FeatureLevels.THIRD) long term) {
  public static final RingAssignment NONE =
      new RingAssignment(new StageAssignment(RpcException.NOBODY, 0), 0, List.of());

  public RingAssignment(StageAssignment head, int firstStage, List<StageAssignment> stages) {
    this(head, firstStage, stages, null);
  }

  public RingAssignment(
      StageAssignment head,
      int firstStage,
      List<StageAssignment> stages,
      @Nullable HomeAssignment homes) {
    this(head, firstStage, stages, homes, 0);
  }

  /** The number of the next stage to be opened. */
  public int endStage() {
    return firstStage + stages.size();
  }

  public IntStream stageNumbers() {
    return IntStream.range(firstStage, endStage());
  }

  public boolean has(int stage) {
    return stage >= firstStage && stage < endStage();
  }

  public StageAssignment assignment(int stage) {
    return stages.get(stage - firstStage);
  }

  /** The head, and then the stages. */
  public List<StageAssignment> assignments() {
    return Stream.concat(Stream.of(head), stages.stream()).toList();
  }

  /** Whether that node is the head, the host of a stage, a home or a standby. */
  public boolean runsOn(int node) {
    return assignments().stream().anyMatch(role -> role.host() == node)
        || (homes != null && homes.involvedHosts().anyMatch(host -> host.node() == node));
  }

  /** Whether its homes can change without a new ring epoch. */
  public boolean hasLineup() {
    return homes != null && homes.lineup() != null;
  }

  public RingAssignment inTerm(long next) {
    return new RingAssignment(head, firstStage, stages, homes, next);
  }

  /** The same nodes at the start of a ring epoch. */
  RingAssignment restarted() {
    return new RingAssignment(
        head.inTerm(0), firstStage, stages.stream().map(it -> it.inTerm(0)).toList(), homes);
  }

  public RingAssignment withHead(StageAssignment assignment) {
    return new RingAssignment(assignment, firstStage, stages, homes, term);
  }

  public RingAssignment with(HomeAssignment assignment) {
    return new RingAssignment(head, firstStage, stages, assignment, term);
  }

  /** Replaces a stage's assignment, or adds that of the next stage. */
  public RingAssignment with(int stage, StageAssignment assignment) {
    var all = new ArrayList<>(stages);
    if (stage == endStage()) {
      all.add(assignment);
    } else {
      all.set(stage - firstStage, assignment);
    }
    return new RingAssignment(head, firstStage, List.copyOf(all), homes, term);
  }

  /** Keeps only the stages from {@code from} to before {@code to}. */
  public RingAssignment only(int from, int to) {
    return new RingAssignment(
        head,
        from,
        IntStream.range(from, to).filter(this::has).mapToObj(this::assignment).toList(),
        homes,
        term);
  }
}
