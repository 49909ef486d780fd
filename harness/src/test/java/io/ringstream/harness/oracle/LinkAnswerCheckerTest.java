package io.ringstream.harness.oracle;

import static io.ringstream.harness.oracle.Promise.EXACT_ANSWERS;
import static io.ringstream.harness.oracle.Promise.LISTINGS_ARE_COMPLETE;
import static io.ringstream.harness.oracle.Promise.PATHS_ARE_REAL;
import static io.ringstream.harness.oracle.Promise.PATHS_ARE_SHORTEST;
import static io.ringstream.harness.oracle.Promise.REACH_IS_EXACT;
import static io.ringstream.harness.oracle.Promise.SEARCH_IS_EXACT;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Answer;
import io.ringstream.api.Freshness;
import io.ringstream.api.Link;
import io.ringstream.harness.history.LinkScope;
import io.ringstream.harness.history.Question;
import io.ringstream.harness.history.Question.Kind;
import io.ringstream.harness.workload.Tag;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each case gives the true answer about the chain 0-1-2-3, and then some lies. */
class LinkAnswerCheckerTest {
  private static final Story LINKS = new Story();
  private static final List<String> NONE = List.of();
  private static final Link ZERO_ONE = LINKS.link(0, 0, Tag.INCIDENT);
  private static final Link ONE_TWO = LINKS.link(0, 1);
  private static final Link TWO_THREE = LINKS.link(1, 0);

  @Test
  void catchesNeighboursThatAreMissingRepeatedOrMiscounted() {
    Answer.Neighbor one = neighbor(1, 1, 0);
    Answer.Neighbor three = neighbor(3, 1, 1);
    assertCaught(
        LISTINGS_ARE_COMPLETE,
        question(Kind.NEIGHBORS, 2, 2, LinkScope.ALL),
        neighbors(one, three),
        neighbors(one),
        neighbors(one, three, three),
        neighbors(one, neighbor(3, 2, 1)),
        neighbors(one, neighbor(3, 1, 0)));
  }

  @Test
  void catchesLinksThatAreMissingRepeatedOrOfAnotherPair() {
    assertCaught(
        LISTINGS_ARE_COMPLETE,
        question(Kind.LINKS, 1, 2, LinkScope.ALL),
        links(ONE_TWO),
        links(),
        links(ONE_TWO, ONE_TWO),
        links(ONE_TWO, ZERO_ONE));
  }

  @Test
  void catchesAReachThatIsShortOrGoesThroughAHub() {
    var start = new Answer.Reached(LINKS.name(0), 0, null);
    var hub = new Answer.Reached(LINKS.name(1), 1, LINKS.name(0));
    assertCaught(
        REACH_IS_EXACT,
        question(Kind.REACH, 0, 0, new LinkScope(LinkScope.Where.ANY, false, 3, 1)),
        reach(start, hub),
        reach(start),
        reach(start, new Answer.Reached(LINKS.name(1), 1, LINKS.name(2))),
        reach(start, hub, new Answer.Reached(LINKS.name(2), 2, LINKS.name(1))));
  }

  @Test
  void catchesASearchThatMissesANameOrFindsOneWithoutLinks() {
    assertCaught(
        SEARCH_IS_EXACT,
        question(Kind.SEARCH, 0, 0, LinkScope.ALL),
        search(6),
        search(5),
        search(7));
  }

  @Test
  void catchesAChainThatIsCalledShortestAndIsNot() {
    Question question = question(Kind.FILTERED_PATH, 0, 3, LinkScope.ALL);
    Answer truth = path(true, ZERO_ONE, ONE_TWO, TWO_THREE);
    assertCaught(PATHS_ARE_REAL, question, truth, path(true, ZERO_ONE, TWO_THREE));
    assertCaught(EXACT_ANSWERS, question, truth, path(false), path(null));
    for (Kind kind : List.of(Kind.PATH, Kind.FILTERED_PATH)) {
      assertCaught(
          PATHS_ARE_SHORTEST,
          question(kind, 1, 2, LinkScope.ALL),
          path(true, ONE_TWO),
          path(true, ZERO_ONE, ZERO_ONE, ONE_TWO));
    }
  }

  private static void assertCaught(
      Promise promise, Question question, Answer truth, Answer... lies) {
    assertThat(story(question, truth).broken()).isEmpty();
    for (Answer lie : lies) {
      assertThat(story(question, lie).broken()).as("%s", lie).contains(promise);
    }
  }

  /** The oracle keeps the links only if the history has a question about them. */
  private static Story story(Question question, Answer answer) {
    return new Story()
        .acknowledged(0, 1)
        .acknowledged(1, 2)
        .answered(question(Kind.LINKS, 0, 3, LinkScope.ALL), links())
        .answered(question, answer);
  }

  private static Question question(Kind kind, int a, int b, LinkScope scope) {
    return new Question(kind, a, b, 10, Freshness.FRESH, scope);
  }

  private static Answer.Neighbor neighbor(int entity, long links, long millis) {
    Instant time = Instant.ofEpochMilli(millis);
    return new Answer.Neighbor(LINKS.name(entity), links, time, time);
  }

  private static Answer neighbors(Answer.Neighbor... rows) {
    return new Answer.Neighbors(2, false, NONE, List.of(rows), null, NONE);
  }

  private static Answer links(Link... rows) {
    return new Answer.Links(2, false, NONE, List.of(rows), null);
  }

  private static Answer reach(Answer.Reached... rows) {
    return new Answer.Reach(2, false, NONE, List.of(rows), true, NONE);
  }

  private static Answer search(int names) {
    return new Answer.Search(
        2, false, NONE, IntStream.range(0, names).mapToObj(LINKS::name).toList(), true);
  }

  private static Answer path(Boolean connected, Link... links) {
    return new Answer.Path(
        2, false, NONE, connected, List.of(links), false, links.length > 0, NONE);
  }
}
