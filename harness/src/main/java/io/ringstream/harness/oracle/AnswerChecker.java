package io.ringstream.harness.oracle;

import static io.ringstream.harness.oracle.Promise.EXACT_ANSWERS;
import static io.ringstream.harness.oracle.Promise.GROUP_IDS;
import static io.ringstream.harness.oracle.Promise.MEMBERS_ARE_COMPLETE;
import static io.ringstream.harness.oracle.Promise.PATHS_ARE_REAL;

import io.ringstream.api.Answer;
import io.ringstream.api.Link;
import io.ringstream.harness.workload.Workload;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares answers with the true graph. They must come in the order of their watermarks. */
final class AnswerChecker {
  private final Workload workload;
  private final Graph graph;
  private final Groups groups;
  private final Verdict verdict;
  private final Map<Long, String> idByMembership = new HashMap<>();
  private final Map<String, Integer> rootByIdNow = new HashMap<>();
  private long watermark = -1;

  AnswerChecker(Workload workload, Graph graph, Verdict verdict) {
    this.workload = workload;
    this.graph = graph;
    this.groups = graph.groups();
    this.verdict = verdict;
  }

  void examine(Claim claim) {
    if (claim.watermark() != watermark) {
      watermark = claim.watermark();
      graph.advanceTo(watermark);
      rootByIdNow.clear();
    }
    verdict.countAnswer();
    expect(claim, "mutes", claim.answer().mutes().stream().sorted().toList(), graph.mutes());
    examineUnknown(claim);
    graph
        .storedLinks()
        .ifPresent(stored -> new LinkAnswerChecker(workload, stored, verdict, claim).examine());
    switch (claim.answer()) {
      case Answer.Connected answer -> examineConnected(claim, answer.connected());
      case Answer.Group answer -> examineGroup(claim, answer.group(), answer.size());
      case Answer.Summary answer -> examineSummary(claim, answer);
      case Answer.Members answer -> examineMembers(claim, answer);
      case Answer.Chain answer -> examinePath(claim, answer);
      case Answer.Neighbors _, Answer.Links _, Answer.Reach _, Answer.Search _, Answer.Path _ -> {}
      default -> throw new IllegalArgumentException("No recorder asks for that: " + claim);
    }
  }

  private void examineUnknown(Claim claim) {
    int a = claim.question().a();
    int b = claim.question().b();
    switch (claim.answer()) {
      case Answer.Connected answer -> expect(claim, "unknown", answer.unknown(), unknownOf(a, b));
      case Answer.Chain answer -> expect(claim, "unknown", answer.unknown(), unknownOf(a, b));
      case Answer.Group answer -> expect(claim, "unknown", answer.unknown(), unknownOf(a));
      case Answer.Members answer -> expect(claim, "unknown", answer.unknown(), unknownOf(a));
      default -> {}
    }
  }

  private List<String> unknownOf(int... entities) {
    return IntStream.of(entities)
        .distinct()
        .filter(entity -> groups.root(entity) == Groups.UNKNOWN)
        .mapToObj(workload::name)
        .toList();
  }

  private void examineConnected(Claim claim, boolean connected) {
    boolean truth = groups.connected(claim.question().a(), claim.question().b());
    expect(claim, "connected", connected, truth);
  }

  private void examineSummary(Claim claim, Answer.Summary answer) {
    expect(
        claim,
        "links, entities, groups and largest",
        List.of(answer.links(), answer.entities(), answer.groups(), answer.largest()),
        List.of(graph.links(), groups.entities(), groups.count(), groups.largest()));
  }

  private void examineGroup(Claim claim, @Nullable String id, long size) {
    int root = groups.root(claim.question().a());
    expect(claim, "size", size, groups.size(root));
    expect(claim, "having a group", id != null, root != Groups.UNKNOWN);
    if (id != null && root != Groups.UNKNOWN) {
      String earlier = idByMembership.computeIfAbsent(groups.membership(root), _ -> id);
      verdict.require(id.equals(earlier), GROUP_IDS, claim, "but these members were", earlier);
      int owner = rootByIdNow.computeIfAbsent(id, _ -> root);
      verdict.require(owner == root, GROUP_IDS, claim, "but another group has that id");
    }
  }

  private void examineMembers(Claim claim, Answer.Members first) {
    examineGroup(claim, first.group(), first.size());
    var listed = new HashSet<String>();
    for (Claim.Page each : claim.pages()) {
      var page = (Answer.Members) each.answer();
      boolean belongs =
          page.watermark() == first.watermark()
              && page.size() == first.size()
              && Objects.equals(page.group(), first.group());
      verdict.require(belongs, MEMBERS_ARE_COMPLETE, claim, "and then", each.exchange());
      for (String name : page.members()) {
        boolean member = groups.connected(claim.question().a(), workload.entity(name));
        verdict.require(member, MEMBERS_ARE_COMPLETE, name, "is no member:", claim);
        verdict.require(listed.add(name), MEMBERS_ARE_COMPLETE, name, "comes twice:", claim);
      }
      int limit = claim.question().limit();
      int size = page.members().size();
      long tookNanos = each.exchange().receivedNanos() - each.exchange().sentNanos();
      boolean mayEndEarly = size == 1_000 && tookNanos > Duration.ofMillis(3_900).toNanos();
      boolean fits =
          page.next() != null
              ? size == limit || (size < limit && mayEndEarly)
              : size <= limit && listed.size() == first.size();
      verdict.require(fits, MEMBERS_ARE_COMPLETE, "ends at member", listed.size(), claim);
    }
  }

  private void examinePath(Claim claim, Answer.Chain path) {
    examineConnected(claim, path.connected());
    String at = workload.name(claim.question().a());
    String goal = path.connected() ? workload.name(claim.question().b()) : at;
    var visited = new HashSet<>(Set.of(at));
    for (Link link : path.links()) {
      verdict.require(graph.has(link), PATHS_ARE_REAL, link, "is not in the graph:", claim);
      boolean follows = !at.equals(goal) && (link.src().equals(at) || link.dst().equals(at));
      at = link.src().equals(at) ? link.dst() : link.src();
      verdict.require(follows && visited.add(at), PATHS_ARE_REAL, link, "is astray:", claim);
    }
    int limit = claim.question().limit();
    boolean endsWell =
        path.truncated()
            ? path.links().size() == limit && !at.equals(goal)
            : path.links().size() <= limit && at.equals(goal);
    verdict.require(endsWell, PATHS_ARE_REAL, "ends at", at, claim);
  }

  private void expect(Claim claim, String what, Object given, Object truth) {
    verdict.require(given.equals(truth), EXACT_ANSWERS, what, "should be", truth, claim);
  }
}
