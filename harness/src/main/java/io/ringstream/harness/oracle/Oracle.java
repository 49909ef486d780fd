package io.ringstream.harness.oracle;

import static io.ringstream.harness.oracle.Promise.CUTS_ARE_FINAL;
import static io.ringstream.harness.oracle.Promise.DROPPED_IS_EXACT;
import static io.ringstream.harness.oracle.Promise.FRESH_ANSWERS;
import static io.ringstream.harness.oracle.Promise.MIN_WATERMARK;

import io.ringstream.api.Answer;
import io.ringstream.api.Freshness;
import io.ringstream.api.Job.Kind;
import io.ringstream.harness.history.History;
import io.ringstream.harness.workload.Workload;
import java.util.Comparator;
import java.util.List;

/** Judges a history: first the order of events, and then what each answer says. */
public final class Oracle {
  private final Workload workload;
  private final Verdict verdict = new Verdict();
  private final SeenWatermarks seen = new SeenWatermarks();
  private final Acks acks;
  private final Jobs jobs;
  private final Alerts alerts;
  private final List<Claim> claims;

  private Oracle(Workload workload, History history) {
    this.workload = workload;
    this.acks = new Acks(workload, history.sendings(), seen, verdict);
    this.jobs =
        new Jobs(
            history.orderings(), new HoldTimeline(history.holdChanges(), verdict), seen, verdict);
    this.alerts = new Alerts(workload, history.alerting(), seen, verdict);
    this.claims =
        history.askings().stream()
            .flatMap(asking -> Claim.of(asking, new Replies(verdict)).stream())
            .sorted(Comparator.comparingLong(Claim::watermark))
            .toList();
    for (Claim claim : claims) {
      claim.pages().forEach(page -> seen.add(page.exchange(), page.answer().watermark()));
    }
  }

  public static Verdict judge(Workload workload, History history) {
    var oracle = new Oracle(workload, history);
    oracle.acks.check(oracle.seen);
    oracle.jobs.check(oracle.seen);
    oracle.claims.forEach(oracle::checkAge);
    oracle.checkContents();
    return oracle.verdict;
  }

  private void checkAge(Claim claim) {
    Freshness asked = claim.question().freshness();
    long newest = seen.highestBefore(claim.pages().getFirst().exchange().sentNanos());
    boolean honest = claim.answer().stale() ? asked.allowStale() : claim.watermark() >= newest;
    verdict.require(honest, FRESH_ANSWERS, "with", newest, "seen,", claim);
    verdict.require(claim.watermark() >= asked.minWatermark(), MIN_WATERMARK, claim);
    for (Claim.Page page : claim.pages()) {
      long cut = jobs.cutsSeenDone().highestBefore(page.exchange().sentNanos());
      boolean after = page.answer().watermark() >= cut;
      verdict.require(after, CUTS_ARE_FINAL, "after the cut at", cut, page.exchange());
    }
  }

  private void checkContents() {
    var evidence = new Evidence(workload);
    for (Claim claim : claims) {
      if (claim.answer() instanceof Answer.Chain path) {
        path.links().forEach(evidence::cite);
      }
    }
    List<Effect> effects = jobs.effects();
    new ViewChecker(workload, verdict, view -> new Graph(workload, acks, effects, evidence, view))
        .check(claims);
    List<Claim> aboutAll =
        claims.stream().filter(claim -> claim.question().view() == null).toList();
    var graph = new Graph(workload, acks, effects, evidence, null);
    Claim.lastAboutLinks(aboutAll).ifPresent(graph::storeLinksThrough);
    var examiner = new AnswerChecker(workload, graph, verdict);
    alerts.prepare(jobs);
    alerts.prepareEvidence(jobs, evidence, new AlertEvidence(graph, verdict));
    for (Claim claim : aboutAll) {
      alerts.checkThrough(claim.watermark(), graph);
      examiner.examine(claim);
    }
    alerts.checkThrough(Long.MAX_VALUE, graph);
    graph.advanceTo(Long.MAX_VALUE);
    for (Effect effect : effects) {
      long truth = graph.droppedBy(effect);
      boolean exact = !effect.is(Kind.CUT) || effect.dropped() == truth;
      verdict.require(exact, DROPPED_IS_EXACT, effect, "should have dropped", truth);
    }
    new CountChecker(workload, acks, effects, verdict).check(jobs.overLimit());
  }
}
