package io.ringstream.harness.oracle;

import io.ringstream.harness.workload.Rule;
import io.ringstream.harness.workload.ViewRule;
import io.ringstream.harness.workload.Workload;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Judges the answers about views. Each value of {@code view_now} has a true graph of its own. */
record ViewChecker(Workload workload, Verdict verdict, Function<Rule.Test, Graph> graphs) {
  /** The claims must be in the order of their watermarks. */
  void check(List<Claim> claims) {
    claims.stream()
        .flatMap(claim -> Stream.ofNullable(claim.question().view()))
        .distinct()
        .forEach(
            view ->
                check(
                    view,
                    claims.stream()
                        .filter(claim -> view.equals(claim.question().view()))
                        .toList()));
  }

  private void check(ViewRule view, List<Claim> claims) {
    var byNow = new LinkedHashMap<Instant, List<Claim>>();
    Claim last = claims.getFirst();
    for (Claim claim : claims) {
      Instant now = nowOf(claim.pages().getFirst());
      Instant before = nowOf(last.pages().getFirst());
      boolean follows =
          now.equals(before)
              || (now.isAfter(before)
                  && claim.watermark() > last.watermark()
                  && view.definition().refreshSeconds() != null);
      verdict.require(
          follows && claim.pages().stream().allMatch(page -> nowOf(page).equals(now)),
          Promise.EXACT_ANSWERS,
          "view_now was",
          before,
          "and then",
          claim);
      byNow.computeIfAbsent(now, _ -> new ArrayList<>()).add(claim);
      last = claim;
    }
    byNow.forEach(
        (now, same) -> {
          Graph graph = graphs.apply(view.testAt().apply(now));
          Claim.lastAboutLinks(same).ifPresent(graph::storeLinksThrough);
          same.forEach(new AnswerChecker(workload, graph, verdict)::examine);
        });
  }

  private static Instant nowOf(Claim.Page page) {
    return Instant.parse(page.exchange().reply().json().required("view_now").asText());
  }
}
