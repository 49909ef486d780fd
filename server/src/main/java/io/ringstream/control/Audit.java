package io.ringstream.control;

import io.ringstream.api.AuditEntry;
import io.ringstream.api.Code;
import io.ringstream.api.Json;
import io.ringstream.api.Order;
import io.ringstream.api.Refusal;
import io.ringstream.api.Token;
import io.ringstream.config.Member;
import io.ringstream.control.ControlMessages.RecordAudit;
import io.ringstream.plan.Directive;
import io.ringstream.plan.Keyring;
import io.ringstream.plan.Plan;
import io.ringstream.plan.StandingHold;
import io.ringstream.plan.StandingPolicy;
import io.ringstream.plan.Terms;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Works the audit log out from how the plan changes. So nothing can change without an entry, the
 * entry is committed with the change, and a request that is repeated is recorded once.
 */
final class Audit {
  /** A page of the log ends once it has about this much text. */
  static final int PAGE_BYTES = 1 << 20;

  /** The author of what nobody asked for. No token can have this name. */
  static final String CLUSTER = "(cluster)";

  private static final int MAX_EVENTS_IN_A_ROUND = 100;

  private final List<AuditEntry> entries = new ArrayList<>();
  private final long lastNumber;
  private Instant now = Instant.EPOCH;
  private String author = CLUSTER;

  Audit(List<AuditEntry> earlier) {
    this.lastNumber = earlier.isEmpty() ? 0 : earlier.getLast().number();
  }

  /** Of the archived entries, the last stays, because the next number follows from it. */
  static List<AuditEntry> extended(List<AuditEntry> log, List<AuditEntry> more, long archived) {
    return more.isEmpty() && (log.isEmpty() || log.getFirst().number() >= archived)
        ? log
        : Stream.concat(log.stream(), more.stream())
            .filter(entry -> entry.number() >= archived)
            .toList();
  }

  /** The first entries above {@code after}. */
  static List<AuditEntry> page(List<AuditEntry> log, long after, int limit) {
    var page = new ArrayList<AuditEntry>();
    long chars = 0;
    for (AuditEntry entry : log) {
      if (entry.number() > after && page.size() < limit && chars < PAGE_BYTES) {
        page.add(entry);
        chars += entry.detail().length();
      }
    }
    return page;
  }

  List<AuditEntry> entries() {
    return entries;
  }

  void date(Instant time) {
    now = time;
  }

  /** What {@code change} does to the plan is put down to {@code by}. */
  void attribute(String by, Runnable change) {
    author = by;
    try {
      change.run();
    } finally {
      author = CLUSTER;
    }
  }

  /** For a change to what control keeps outside the plan. */
  void record(String by, String action, String subject, String detail) {
    attribute(by, () -> add(action, subject, detail));
  }

  /** It refuses before such events could fill a log entry. */
  void record(RecordAudit event) {
    if (entries.size() >= MAX_EVENTS_IN_A_ROUND) {
      throw new Refusal(Code.BACKPRESSURE, "The audit log is busy. Send it again.");
    }
    add(event.action(), event.subject(), event.detail());
  }

  void note(Plan before, Plan after) {
    noteHolds(before.holds(), after.holds());
    noteOrders(before, after);
    notePolicies(before.policies(), after.policies());
    noteTokens(before.keyring(), after.keyring());
    noteMembers(before, after);
  }

  private void noteHolds(Map<String, StandingHold> before, Map<String, StandingHold> after) {
    after.forEach(
        (id, hold) -> {
          if (!hold.equals(before.get(id))) {
            add("hold.set", id, hold.keep());
          }
        });
    before.keySet().stream()
        .filter(id -> !after.containsKey(id))
        .forEach(id -> add("hold.lifted", id, ""));
  }

  private void noteOrders(Plan before, Plan after) {
    int settled = before.settledOrders();
    Iterator<Directive> earlier = before.orders(settled, before.placedOrders()).iterator();
    for (Directive order : after.orders(settled, after.placedOrders())) {
      Terms terms = order.terms();
      String kind = word(terms.kind()) + ".";
      if (!earlier.hasNext()) {
        add(
            kind + "ordered",
            terms.id(),
            (terms.tag() == null ? "" : terms.tag() + " where ") + terms.predicate());
      } else if (!order.state().equals(earlier.next().state())) {
        switch (order.state()) {
          case Directive.Done done when done.purged() -> add(kind + "purged", terms.id(), "");
          case Directive.Done done ->
              add(
                  kind + "done",
                  terms.id(),
                  "at watermark "
                      + done.watermark()
                      + (terms.kind() == Order.Kind.CUT
                          ? ", dropping "
                              + done.dropped()
                              + (done.dropped() == 1 ? " link" : " links")
                          : ""));
          case Directive.Cancelled _ -> add(kind + "cancelled", terms.id(), "");
          case Directive.Failed failed -> add(kind + "failed", terms.id(), failed.reason());
          case Directive.Queued _, Directive.Running _ -> {}
        }
      }
    }
  }

  private void notePolicies(Map<String, StandingPolicy> before, Map<String, StandingPolicy> after) {
    after.forEach(
        (id, standing) -> {
          if (!standing.equals(before.get(id))) {
            add("policy.set", id, Json.MAPPER.valueToTree(standing.policy()).toString());
          }
        });
    before.keySet().stream()
        .filter(id -> !after.containsKey(id))
        .forEach(id -> add("policy.removed", id, ""));
  }

  private void noteTokens(Keyring before, Keyring after) {
    if (before.equals(after)) {
      return;
    }
    for (Token token : after.tokens()) {
      Token known = before.named(token.name()).orElse(null);
      if (known == null) {
        add("token.created", token.name(), word(token.role()));
      } else if (!token.limits().equals(known.limits())) {
        add("token.limited", token.name(), Json.MAPPER.valueToTree(token.limits()).toString());
      } else if (!token.equals(known)) {
        add(
            token.sha256().equals(known.sha256()) ? "token.retired" : "token.rotated",
            token.name(),
            word(token.role()));
      }
    }
    before.tokens().stream()
        .filter(token -> after.named(token.name()).isEmpty())
        .forEach(token -> add("token.revoked", token.name(), word(token.role())));
  }

  private void noteMembers(Plan before, Plan after) {
    for (Member member : after.members()) {
      int id = member.id();
      boolean drains = after.draining().contains(id);
      if (!before.members().contains(member)) {
        add(before.member(id).isEmpty() ? "node.added" : "node.moved", member);
      }
      if (drains != before.draining().contains(id)) {
        add(drains ? "node.draining" : "node.working", member);
      }
    }
    before.members().stream()
        .filter(member -> after.member(member.id()).isEmpty())
        .forEach(member -> add("node.removed", member));
  }

  private void add(String action, Member member) {
    add(action, Integer.toString(member.id()), member.address());
  }

  private void add(String action, String subject, String detail) {
    entries.add(
        new AuditEntry(lastNumber + entries.size() + 1, now, author, action, subject, detail));
  }

  private static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
