package io.ringstream.plan;

import io.ringstream.net.PeerFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The nodes of a ring.
 *
 * @param head it holds no stage and keeps nothing on disk, so it has no keepers
 * @param firstStage the number of the first of {@code stages}; all before it have been retired
 * @param stages the stages that are in memory
 */
public record RingLayout(Post head, int firstStage, List<Post> stages) {
  public static final RingLayout NONE =
      new RingLayout(new Post(PeerFailure.NOBODY, 0, List.of()), 0, List.of());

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

  public Post post(int stage) {
    return stages.get(stage - firstStage);
  }

  /** The head, and then the stages. */
  public List<Post> posts() {
    return Stream.concat(Stream.of(head), stages.stream()).toList();
  }

  public RingLayout withHead(Post post) {
    return new RingLayout(post, firstStage, stages);
  }

  /** Replaces a stage's post, or adds that of the next stage. */
  public RingLayout with(int stage, Post post) {
    var all = new ArrayList<>(stages);
    if (stage == endStage()) {
      all.add(post);
    } else {
      all.set(stage - firstStage, post);
    }
    return new RingLayout(head, firstStage, List.copyOf(all));
  }

  /** Keeps only the stages from {@code from} to before {@code to}. */
  public RingLayout only(int from, int to) {
    return new RingLayout(
        head, from, IntStream.range(from, to).filter(this::has).mapToObj(this::post).toList());
  }
}
