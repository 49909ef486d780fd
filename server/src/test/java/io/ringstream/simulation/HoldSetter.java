package io.ringstream.simulation;

import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.AuditEntry;
import io.ringstream.simulation.EventCounts.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The admin who sets and lifts holds while cuts are ordered. A hold has no watermark, and a request
 * may take effect without a reply, so the audit log says which holds were in force for each cut.
 * The log itself is checked against the replies.
 */
final class HoldSetter {
  private static final List<String> IDS = List.of("retention", "case");

  private final World world;
  private final Fleet fleet;
  private final FencedChanges changes;
  private final Map<String, Criterion> criteria = new HashMap<>();
  private final Set<String> acknowledged = new HashSet<>();
  private final Set<String> reportedCancelled = new HashSet<>();
  private final List<AuditEntry> log = new ArrayList<>();

  /** What the audit log says of the cuts: the holds of each, and which a hold has cancelled. */
  record Findings(Map<String, List<Criterion>> holdsByCut, Set<String> cancelled) {}

  HoldSetter(World world, Fleet fleet, FencedChanges changes) {
    this.changes = changes;
    this.world = world;
    this.fleet = fleet;
  }

  void start() {
    world.repeat(world.oneOf(List.of(4, 10, 100)) * SECOND, fleet::isStormy, this::change);
  }

  /** Says whether no hold is left. */
  void liftAll(Consumer<Boolean> verdict) {
    lift(IDS.getFirst(), _ -> lift(IDS.getLast(), verdict));
  }

  private void lift(String id, Consumer<Boolean> isNoneLeft) {
    changes.change(
        id,
        (node, author) -> node.jobs().liftHold(id, author),
        left -> isNoneLeft.accept(left.holds().isEmpty()),
        _ -> isNoneLeft.accept(false));
  }

  /** Says whether it has come to the end of the audit log. */
  void readAuditLog(Consumer<Boolean> verdict) {
    int after = log.size();
    fleet.ask(
        node -> node.audit(after, 50),
        page -> {
          for (AuditEntry entry : after == log.size() ? page : List.<AuditEntry>of()) {
            log.add(entry);
            assertThat(entry.number()).as("the number of %s", entry).isEqualTo(log.size());
          }
          if (page.isEmpty()) {
            verdict.accept(true);
          } else {
            readAuditLog(verdict);
          }
        },
        _ -> verdict.accept(false));
  }

  /** The audit log, as far as it has been read. */
  List<AuditEntry> auditLog() {
    return log;
  }

  Findings findings() {
    var inForce = new HashMap<String, Criterion>();
    var holdsByCut = new HashMap<String, List<Criterion>>();
    var underWay = new HashSet<String>();
    var cancelled = new HashSet<String>();
    var recorded = new HashSet<String>();
    for (AuditEntry entry : log) {
      switch (entry.action()) {
        case "hold.set" -> {
          inForce.put(entry.subject(), criteria.get(entry.detail()));
          recorded.add(entry.subject() + " " + entry.detail());
          cancelled.addAll(underWay);
        }
        case "hold.lifted" -> inForce.remove(entry.subject());
        case "cut.ordered" -> {
          holdsByCut.put(entry.subject(), List.copyOf(inForce.values()));
          underWay.add(entry.subject());
        }
        case "cut.done", "cut.failed", "cut.cancelled" -> underWay.remove(entry.subject());
        default -> {}
      }
    }
    assertThat(recorded).as("the holds in the audit log").containsAll(acknowledged);
    assertThat(cancelled).as("the cuts that holds overtook").containsAll(reportedCancelled);
    return new Findings(holdsByCut, cancelled);
  }

  private void change() {
    String id = world.oneOf(IDS);
    if (world.chance(0.3)) {
      lift(id, _ -> {});
      return;
    }
    Criterion keep = Criterion.draw(world);
    criteria.put(keep.cel(), keep);
    changes.change(
        id,
        (node, author) -> node.jobs().setHold(id, keep.cel(), author),
        holds -> {
          acknowledged.add(id + " " + keep.cel());
          reportedCancelled.addAll(holds.cancelled());
          holds.cancelled().forEach(cut -> world.happened(Event.CUT_CANCELLED_BY_HOLD, cut));
        },
        refusal -> assertThat(refusal.code().isTemporary()).as("%s", refusal).isTrue());
  }
}
