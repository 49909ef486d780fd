package io.ringstream.controller.state;

import io.ringstream.api.AuditEntry;
import io.ringstream.api.Code;
import io.ringstream.api.Job;
import io.ringstream.api.Json;
import io.ringstream.api.Refusal;
import io.ringstream.api.Token;
import io.ringstream.controller.protocol.ControllerMessages.RecordAudit;
import io.ringstream.metadata.AccessTokens;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.StoredHold;
import io.ringstream.metadata.StoredPolicy;
import io.ringstream.metadata.StoredView;
import io.ringstream.platform.config.NodeAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Derives audit entries from the changes to the metadata. So nothing can change without an entry,
 * the entry is committed with the change, and a request that is repeated is recorded once.
 */
public final class AuditEntryBuilder {
  /** A page of the log ends once it has about this much text. */
  public static final int PAGE_BYTES = 1 << 20;

  /** The author of changes that no user requested. No token can have this name. */
  public static final String CLUSTER = "(cluster)";

  /** Comes before the action of an entry that is from a backup. */
  public static final String RESTORED = "restored.";

  private static final int MAX_EVENTS_IN_A_ROUND = 100;

  private final List<AuditEntry> entries = new ArrayList<>();
  private final long lastNumber;
  private Instant now = Instant.EPOCH;
  private String author = CLUSTER;

  AuditEntryBuilder(List<AuditEntry> earlier) {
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
  public static List<AuditEntry> page(List<AuditEntry> log, long after, int limit) {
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

  /** The time of this round. */
  public Instant now() {
    return now;
  }

  public void date(Instant time) {
    now = time;
  }

  /** Runs {@code change}, and attributes its changes of the metadata to {@code by}. */
  public void attribute(String by, Runnable change) {
    author = by;
    try {
      change.run();
    } finally {
      author = CLUSTER;
    }
  }

  /** Records a change to state that the controller keeps outside the metadata. */
  public void record(String by, String action, String subject, String detail) {
    attribute(by, () -> add(action, subject, detail));
  }

  /** Records an event, or refuses it if such events could otherwise fill a log entry. */
  public void record(RecordAudit event) {
    if (entries.size() >= MAX_EVENTS_IN_A_ROUND) {
      throw new Refusal(Code.BACKPRESSURE, "The audit log is busy. Send it again.");
    }
    add(event.action(), event.subject(), event.detail());
  }

  /** Appends an entry of a backup. It keeps its time and its author, and gets a new number. */
  public void restore(AuditEntry old) {
    String action = old.action().startsWith(RESTORED) ? old.action() : RESTORED + old.action();
    long number = lastNumber + entries.size() + 1;
    entries.add(new AuditEntry(number, old.at(), old.by(), action, old.subject(), old.detail()));
  }

  void note(ClusterMetadata before, ClusterMetadata after) {
    noteHolds(before.retention().holds(), after.retention().holds());
    noteJobs(before, after);
    noteDismissals(before, after);
    notePolicies(before.retention().policies(), after.retention().policies());
    noteViews(before.forests().views(), after.forests().views());
    noteTokens(before.access().tokens(), after.access().tokens());
    noteMembers(before, after);
    if (after.placements().shards().size() != before.placements().shards().size()) {
      add(
          "shards.grown",
          Integer.toString(after.placements().shards().size()),
          "from " + before.placements().shards().size());
    }
    if (after.featureLevel() != before.featureLevel()) {
      add(
          "upgrade.finalized",
          Integer.toString(after.featureLevel()),
          "from feature level " + before.featureLevel());
    }
  }

  private void noteHolds(Map<String, StoredHold> before, Map<String, StoredHold> after) {
    after.forEach(
        (id, hold) -> {
          StoredHold old = before.get(id);
          if (old == null || !(hold.doubt() == null ? old : old.with(hold.doubt())).equals(hold)) {
            add("hold.set", id, hold.keep());
          }
        });
    before.keySet().stream()
        .filter(id -> !after.containsKey(id))
        .forEach(id -> add("hold.lifted", id, ""));
  }

  private void noteJobs(ClusterMetadata before, ClusterMetadata after) {
    int settled = before.jobs().settled();
    Iterator<JobRecord> earlier = before.jobs().between(settled, before.jobs().placed()).iterator();
    for (JobRecord job : after.jobs().between(settled, after.jobs().placed())) {
      JobSpec spec = job.spec();
      String kind = word(spec.kind()) + ".";
      if (!earlier.hasNext()) {
        add(
            kind + "ordered",
            spec.id(),
            (spec.tag() == null ? "" : spec.tag() + " where ") + spec.predicate());
      } else if (!job.state().equals(earlier.next().state())) {
        switch (job.state()) {
          case JobRecord.Done done when done.purged() -> add(kind + "purged", spec.id(), "");
          case JobRecord.Done done ->
              add(
                  kind + "done",
                  spec.id(),
                  "at watermark "
                      + done.watermark()
                      + (spec.kind() == Job.Kind.CUT
                          ? ", dropping "
                              + done.dropped()
                              + (done.dropped() == 1 ? " link" : " links")
                          : ""));
          case JobRecord.Cancelled _ -> add(kind + "cancelled", spec.id(), "");
          case JobRecord.Failed failed -> add(kind + "failed", spec.id(), failed.reason());
          case JobRecord.Queued _, JobRecord.Running _ -> {}
        }
      }
    }
  }

  private void noteDismissals(ClusterMetadata before, ClusterMetadata after) {
    if (before.jobs().failedTaggings().equals(after.jobs().failedTaggings())) {
      return;
    }
    before.jobs().standingFailures().stream()
        .filter(tagging -> !after.jobs().failedTaggings().contains(tagging.number()))
        .forEach(tagging -> add("tagging.dismissed", tagging.spec().id(), ""));
  }

  private void notePolicies(Map<String, StoredPolicy> before, Map<String, StoredPolicy> after) {
    after.forEach(
        (id, standing) -> {
          StoredPolicy old = before.get(id);
          if (old == null
              || !(standing.doubt() == null ? old : old.with(standing.doubt())).equals(standing)) {
            add("policy.set", id, Json.MAPPER.valueToTree(standing.policy()).toString());
          }
        });
    before.keySet().stream()
        .filter(id -> !after.containsKey(id))
        .forEach(id -> add("policy.removed", id, ""));
  }

  private void noteViews(Map<String, StoredView> before, Map<String, StoredView> after) {
    after.forEach(
        (id, view) -> {
          StoredView known = before.get(id);
          if (known == null) {
            add("view.created", id, view.where());
          }
          if (!view.owner().equals(known == null ? view.by() : known.owner())) {
            add("view.given", id, view.owner());
          }
          if (view.failure() != null && (known == null || known.failure() == null)) {
            add("view.failed", id, view.failure());
          }
        });
    before.keySet().stream()
        .filter(id -> !after.containsKey(id))
        .forEach(id -> add("view.deleted", id, ""));
  }

  private void noteTokens(AccessTokens before, AccessTokens after) {
    if (before.equals(after)) {
      return;
    }
    for (Token token : after.tokens()) {
      Token known = before.named(token.name()).orElse(null);
      if (known == null) {
        add("token.created", token.name(), word(token.role()));
      } else if (!token.limits().equals(known.limits())) {
        add("token.limited", token.name(), Json.MAPPER.valueToTree(token.limits()).toString());
      } else if (!token.sha256().equals(known.sha256())
          || !Objects.equals(token.previousSha256(), known.previousSha256())) {
        add(
            token.sha256().equals(known.sha256()) ? "token.retired" : "token.rotated",
            token.name(),
            word(token.role()));
      }
      if (!token.site().equals(known == null ? "" : known.site())) {
        add("token.site-set", token.name(), token.site());
      }
      if (!token.facts().equals(known == null ? Map.of() : known.facts())) {
        add("token.facts-set", token.name(), Json.MAPPER.valueToTree(token.facts()).toString());
      }
      if (!Objects.equals(token.expiresAt(), known == null ? null : known.expiresAt())) {
        add("token.expiry-set", token.name(), Objects.toString(token.expiresAt(), "never"));
      }
    }
    before.tokens().stream()
        .filter(token -> after.named(token.name()).isEmpty())
        .forEach(token -> add("token.revoked", token.name(), word(token.role())));
  }

  private void noteMembers(ClusterMetadata before, ClusterMetadata after) {
    for (NodeAddress member : after.membership().members()) {
      int id = member.id();
      boolean drains = after.membership().draining().contains(id);
      if (!before.membership().members().contains(member)) {
        add(before.membership().member(id).isEmpty() ? "node.added" : "node.moved", member);
      }
      if (drains != before.membership().draining().contains(id)) {
        add(drains ? "node.draining" : "node.working", member);
      }
    }
    before.membership().members().stream()
        .filter(member -> after.membership().member(member.id()).isEmpty())
        .forEach(member -> add("node.removed", member));
  }

  private void add(String action, NodeAddress member) {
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
