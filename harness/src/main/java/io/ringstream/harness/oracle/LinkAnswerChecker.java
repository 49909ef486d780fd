package io.ringstream.harness.oracle;

import static io.ringstream.harness.oracle.Promise.EXACT_ANSWERS;
import static io.ringstream.harness.oracle.Promise.LISTINGS_ARE_COMPLETE;
import static io.ringstream.harness.oracle.Promise.PATHS_ARE_REAL;
import static io.ringstream.harness.oracle.Promise.PATHS_ARE_SHORTEST;
import static io.ringstream.harness.oracle.Promise.REACH_IS_EXACT;
import static io.ringstream.harness.oracle.Promise.SEARCH_IS_EXACT;

import io.ringstream.api.Answer;
import io.ringstream.api.Link;
import io.ringstream.harness.history.LinkScope;
import io.ringstream.harness.history.Question;
import io.ringstream.harness.workload.Workload;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares an answer about the links with the true ones, which must be at its watermark. */
final class LinkAnswerChecker {
  private final Workload workload;
  private final StoredLinks stored;
  private final Evidence evidence;
  private final Verdict verdict;
  private final Claim claim;
  private final Question question;
  private final StoredLinks.View links;

  LinkAnswerChecker(Workload workload, StoredLinks stored, Verdict verdict, Claim claim) {
    this.workload = workload;
    this.stored = stored;
    this.evidence = new Evidence(workload);
    this.verdict = verdict;
    this.claim = claim;
    question = claim.question();
    links = stored.view(question.scope().where(), question.scope().muted());
  }

  void examine() {
    switch (claim.answer()) {
      case Answer.Neighbors _ -> examineNeighbors();
      case Answer.Links _ -> examineLinks();
      case Answer.Reach answer -> examineReach(answer);
      case Answer.Search answer -> examineSearch(answer);
      case Answer.Path answer -> examinePath(answer);
      // All else about a path without a filter is checked against the groups.
      case Answer.Chain answer -> {
        if (claim.pages().getFirst().exchange().reply().json().path("shortest").asBoolean()) {
          requireShortest(answer.links(), answer.truncated());
        }
      }
      default -> {}
    }
  }

  private void examineNeighbors() {
    var times = new HashMap<Integer, LongSummaryStatistics>();
    links
        .rowsOf(question.a())
        .forEach(
            row ->
                times
                    .computeIfAbsent(
                        links.otherEnd(row, question.a()), _ -> new LongSummaryStatistics())
                    .accept(stored.rows().millis()[row]));
    Stream<Answer.Neighbor> truth =
        times.entrySet().stream()
            .map(
                one ->
                    new Answer.Neighbor(
                        workload.name(one.getKey()),
                        one.getValue().getCount(),
                        Instant.ofEpochMilli(one.getValue().getMin()),
                        Instant.ofEpochMilli(one.getValue().getMax())));
    examinePages(
        Answer.Neighbors.class, Answer.Neighbors::neighbors, Answer.Neighbors::next, truth);
    claim
        .pages()
        .forEach(
            page -> requireUnknown(((Answer.Neighbors) page.answer()).unknown(), question.a()));
  }

  private void examineLinks() {
    int a = question.a();
    IntStream rows =
        links.rowsOf(a).filter(row -> question.b() == a || links.otherEnd(row, a) == question.b());
    examinePages(
        Answer.Links.class,
        page -> page.links().stream().map(Evidence::withSortedTags).toList(),
        Answer.Links::next,
        rows.mapToObj(this::link));
  }

  private <P extends Answer, R> void examinePages(
      Class<P> type,
      Function<P, List<R>> rows,
      Function<P, @Nullable String> next,
      Stream<R> truth) {
    var left = new HashMap<R, Integer>();
    truth.forEach(row -> left.merge(row, 1, Integer::sum));
    for (Claim.Page each : claim.pages()) {
      P page = type.cast(each.answer());
      boolean fits =
          page.watermark() == claim.watermark() && rows.apply(page).size() <= question.limit();
      verdict.require(fits, LISTINGS_ARE_COMPLETE, claim, "and then", each.exchange());
      for (R row : rows.apply(page)) {
        boolean due = left.merge(row, -1, Integer::sum) >= 0;
        verdict.require(due, LISTINGS_ARE_COMPLETE, row, "is wrong or repeated:", claim);
      }
      if (next.apply(page) == null) {
        left.forEach(
            (row, n) -> verdict.require(n <= 0, LISTINGS_ARE_COMPLETE, row, "is left out:", claim));
      }
    }
  }

  private void examineReach(Answer.Reach answer) {
    requireUnknown(answer.unknown(), question.a());
    LinkScope scope = question.scope();
    int farthest = answer.entities().stream().mapToInt(Answer.Reached::hops).max().orElse(0);
    int hops = answer.complete() ? scope.hops() : Math.min(scope.hops(), farthest);
    Map<Integer, Integer> fewest =
        answer.unknown().isEmpty()
            ? links.hopsFrom(question.a(), hops, scope.maxDegree())
            : Map.of();
    var neighborsByVia = new HashMap<Integer, Set<Integer>>();
    var listed = new HashSet<Integer>();
    for (Answer.Reached row : answer.entities()) {
      int entity = workload.entity(row.entity());
      boolean right = listed.add(entity) && fewest.getOrDefault(entity, -1) == row.hops();
      if (row.via() == null) {
        right &= row.hops() == 0;
      } else {
        int via = workload.entity(row.via());
        Set<Integer> neighbors = neighborsByVia.computeIfAbsent(via, links::neighborsOf);
        right &=
            fewest.getOrDefault(via, -2) == row.hops() - 1
                && neighbors.contains(entity)
                && (row.hops() == 1 || neighbors.size() <= scope.maxDegree());
      }
      verdict.require(right, REACH_IS_EXACT, row, "is wrong:", claim);
    }
    boolean fits =
        listed.size() <= question.limit() && (!answer.complete() || listed.size() == fewest.size());
    verdict.require(fits, REACH_IS_EXACT, "should have", fewest.size(), "rows:", claim);
  }

  private void examineSearch(Answer.Search answer) {
    Predicate<String> matches = question.search(workload).matches();
    var listed = new HashSet<String>();
    for (String name : answer.entities()) {
      boolean right = matches.test(name) && links.has(workload.entity(name)) && listed.add(name);
      verdict.require(
          right && listed.size() <= question.limit(), SEARCH_IS_EXACT, name, "is wrong:", claim);
    }
    if (answer.complete()) {
      IntStream.range(0, workload.entities())
          .parallel()
          .filter(links::has)
          .mapToObj(workload::name)
          .filter(matches)
          .toList()
          .forEach(
              name ->
                  verdict.require(
                      listed.contains(name), SEARCH_IS_EXACT, name, "is left out:", claim));
    }
  }

  private void examinePath(Answer.Path path) {
    requireUnknown(path.unknown(), question.a(), question.b());
    int at = question.a();
    var visited = new HashSet<>(Set.of(at));
    for (Link given : path.links()) {
      int from = at;
      int to = workload.entity(given.src().equals(workload.name(at)) ? given.dst() : given.src());
      Link link = Evidence.withSortedTags(given);
      boolean real =
          links
              .rowsOf(from)
              .anyMatch(row -> links.otherEnd(row, from) == to && link(row).equals(link));
      verdict.require(real && visited.add(to), PATHS_ARE_REAL, link, "is astray:", claim);
      at = real ? to : at;
    }
    boolean connected = Boolean.TRUE.equals(path.connected());
    boolean arrives = at == (connected ? question.b() : question.a());
    boolean fits =
        path.truncated()
            ? path.links().size() == question.limit()
            : path.links().size() <= question.limit();
    verdict.require(fits && arrives != path.truncated(), PATHS_ARE_REAL, "ends wrongly:", claim);
    boolean filtered = question.scope().where() != LinkScope.Where.ANY || question.scope().muted();
    if (path.connected() != null || !filtered) {
      // A whole chain of real links needs no second search.
      boolean truth =
          links.has(question.a())
              && (at == question.b()
                  || links.areWithin(question.a(), question.b(), Integer.MAX_VALUE));
      verdict.require(
          Boolean.valueOf(truth).equals(path.connected()),
          EXACT_ANSWERS,
          "connected should be",
          truth,
          claim);
    }
    if (path.shortest()) {
      requireShortest(path.links(), path.truncated());
    }
  }

  private void requireShortest(List<Link> chain, boolean truncated) {
    int tooFew = truncated ? chain.size() : chain.size() - 1;
    boolean shorter = links.areWithin(question.a(), question.b(), tooFew);
    verdict.require(!shorter, PATHS_ARE_SHORTEST, tooFew, "links would do:", claim);
  }

  private void requireUnknown(List<String> given, int... entities) {
    StoredLinks.View all = stored.view(LinkScope.Where.ANY, question.scope().muted());
    List<String> truth =
        IntStream.of(entities)
            .distinct()
            .filter(one -> !all.has(one))
            .mapToObj(workload::name)
            .toList();
    verdict.require(given.equals(truth), EXACT_ANSWERS, "unknown should be", truth, claim);
  }

  private Link link(int row) {
    return evidence.link(stored.rows(), row, stored.rows().tags()[row]);
  }
}
