package io.ringstream.plan;

import io.ringstream.api.Order;
import io.ringstream.config.Member;
import io.ringstream.forest.Label;
import io.ringstream.predicate.Formula;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** Plans for tests that run parts of a node without control. */
public final class Plans {
  private Plans() {}

  public static List<Member> members(int nodes) {
    return IntStream.range(0, nodes)
        .mapToObj(id -> new Member(id, "host-" + id, 7400, 7500))
        .toList();
  }

  public static Plan founding(int nodes) {
    return Plan.founding(members(nodes), new Label(1, 2));
  }

  /** A cut that drops nothing, in some 100 KB. */
  public static Terms largeCut(int number) {
    String predicate = "false // " + "x".repeat(100_000);
    return new Terms(
        Order.Kind.CUT, "cut-" + number, predicate, new Formula.Constant(false), null, "desk", 0);
  }

  /** The policy "aging" ordered it then, when the one shard had 100 links. */
  public static Directive failedAging(int number, long atMillis) {
    var all = new Formula.Constant(true);
    var terms =
        new Terms(Order.Kind.CUT, "aging." + number, "true", all, null, "policy aging", atMillis);
    return new Directive(number, terms, number, new long[] {100}, new Directive.Failed("too much"));
  }

  /** That of a node which has heard of this plan and no other. */
  public static Briefing briefing(Path folder, Plan plan) {
    var briefing = new Briefing(folder.resolve("plan"));
    briefing.adopt(Revision.of(plan, 0));
    return briefing;
  }

  /** Its ring has its head and its only stage on that node, and its directory is there too. */
  public static Plan laidOut(int nodes, int host) {
    Plan plan = founding(nodes);
    var post = new Post(host, 1, List.of());
    return plan.with(
        plan.serving()
            .with(new RingLayout(post, 0, List.of(post)))
            .with(new DirectoryLayout(List.of(List.of(host)), 0, 0)));
  }
}
