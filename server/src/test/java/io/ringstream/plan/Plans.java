package io.ringstream.plan;

import io.ringstream.config.Member;
import io.ringstream.forest.Label;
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

  /** That of a node which has heard of this plan and no other. */
  public static Briefing briefing(Path folder, Plan plan) {
    var briefing = new Briefing(folder.resolve("plan"));
    briefing.adopt(Revision.of(plan, 0));
    return briefing;
  }
}
