package io.ringstream.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.AuditEntry;
import io.ringstream.api.Refusal;
import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.protocol.ControllerMessages.AuditPage;
import io.ringstream.controller.protocol.ControllerMessages.ReadAudit;
import io.ringstream.controller.protocol.ControllerMessages.RecordAudit;
import io.ringstream.controller.state.AuditEntryBuilder;
import io.ringstream.metadata.JobAndAuditArchive;
import io.ringstream.platform.loop.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the audit log, and records in it the requests that a role forbids. Any thread may call. */
public final class AuditService {
  static final long SUMMARY_MILLIS = 60_000;
  private static final Logger LOG = LoggerFactory.getLogger(AuditService.class);
  private static final long TIMEOUT_MILLIS = 2_000;

  /** All nodes may be stopping, so each stays this long for the entries to be committed. */
  private static final long FLUSH_MILLIS = 500;

  private final EventLoop main;
  private final EventLoop reader;
  private final JobAndAuditArchive archive;
  private final ControllerClient controller;

  /** For each token that was refused lately, its requests and their refusals that no entry has. */
  private final Map<String, Map<String, Long>> repeats = new HashMap<>();

  /** {@code reader} is a loop that may wait for the disk. */
  public AuditService(
      EventLoop main, EventLoop reader, JobAndAuditArchive archive, ControllerClient controller) {
    this.main = main;
    this.reader = reader;
    this.archive = archive;
    this.controller = controller;
  }

  /** The first entries that have a number above {@code after}. */
  public CompletableFuture<List<AuditEntry>> read(long after, int limit) {
    return controller
        .call(new ReadAudit(after, limit), TIMEOUT_MILLIS)
        .thenCompose(
            recent ->
                after >= recent.archived()
                    ? completedFuture(recent.entries())
                    : reader.submit(() -> completedFuture(withArchived(recent, after, limit))));
  }

  /**
   * A token's first refusal of each request is recorded at once, and all repeats in one entry a
   * minute, so that a flood fills neither the log nor a queue.
   *
   * @param request one of a fixed set, such as {@code PUT /v1/cuts/{id}}
   */
  public void recordForbidden(String token, String request) {
    boolean isTokensFirst;
    synchronized (repeats) {
      Map<String, Long> counts = repeats.computeIfAbsent(token, _ -> new HashMap<>());
      isTokensFirst = counts.isEmpty();
      if (counts.merge(request, 0L, (earlier, _) -> earlier + 1) > 0) {
        return;
      }
    }
    record(token, request, "", isTokensFirst);
  }

  /** Records the sums so far, because the node is about to stop. */
  public CompletableFuture<?> flush() {
    List<String> tokens;
    synchronized (repeats) {
      tokens = List.copyOf(repeats.keySet());
    }
    tokens.forEach(this::summarize);
    return tokens.isEmpty() ? completedFuture(true) : main.pause(FLUSH_MILLIS);
  }

  private void record(String token, String subject, String detail, boolean startsAMinute) {
    send(new RecordAudit(token, "request.forbidden", subject, detail), startsAMinute, true);
  }

  /** It is sent until the controller has it. The token's further refusals add up meanwhile. */
  private void send(RecordAudit entry, boolean startsAMinute, boolean isFirstTry) {
    main.when(
        controller.call(entry, TIMEOUT_MILLIS),
        _ -> {
          if (startsAMinute) {
            main.after(SUMMARY_MILLIS, () -> summarize(entry.by()));
          }
        },
        _ -> {
          if (isFirstTry) {
            LOG.warn(
                "The audit log has yet to get this 403 for the token {}: {} {}",
                entry.by(),
                entry.subject(),
                entry.detail());
          }
          main.after(TIMEOUT_MILLIS, () -> send(entry, startsAMinute, false));
        });
  }

  private void summarize(String token) {
    List<String> lines;
    synchronized (repeats) {
      Map<String, Long> counts = repeats.getOrDefault(token, Map.of());
      lines =
          counts.entrySet().stream()
              .filter(each -> each.getValue() > 0)
              .map(each -> each.getKey() + ": " + each.getValue())
              .sorted()
              .toList();
      if (lines.isEmpty()) {
        repeats.remove(token);
        return;
      }
      counts.replaceAll((_, _) -> 0L);
    }
    record(token, "(the last minute)", String.join(", ", lines), true);
  }

  private List<AuditEntry> withArchived(AuditPage recent, long after, int limit) {
    List<AuditEntry> old = archive.auditAfter(after, AuditEntryBuilder.PAGE_BYTES);
    if (old.isEmpty()) {
      throw Refusal.unavailable("This node is still copying the audit log. Ask again.");
    }
    long last = old.getLast().number();
    Stream<AuditEntry> newer =
        recent.entries().stream()
            .filter(entry -> last >= recent.archived() && entry.number() > last);
    return Stream.concat(old.stream(), newer).limit(limit).toList();
  }
}
