package io.ringstream.admin.restore;

import static io.ringstream.admin.backup.BlockingCalls.await;
import static io.ringstream.admin.backup.BlockingCalls.call;

import io.ringstream.admin.backup.SettingsBackup;
import io.ringstream.api.AuditEntry;
import io.ringstream.api.Backup;
import io.ringstream.api.Code;
import io.ringstream.api.Freshness;
import io.ringstream.api.Refusal;
import io.ringstream.api.Restore;
import io.ringstream.backup.format.BackupManifest;
import io.ringstream.backup.format.BackupRepository;
import io.ringstream.controller.UnstatedSites;
import io.ringstream.controller.protocol.ControllerMessages.AuditPage;
import io.ringstream.controller.protocol.ControllerMessages.ReadAudit;
import io.ringstream.controller.protocol.RestoreMessages.AdvanceRestore;
import io.ringstream.controller.protocol.RestoreMessages.Restored;
import io.ringstream.metadata.ClockJumps;
import io.ringstream.metadata.LearnedSettings;
import io.ringstream.metadata.StoredPolicy;
import io.ringstream.metadata.StoredRestore;
import io.ringstream.metadata.StoredRestore.Progress;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.service.FencingToken;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a restore from its committed progress to its end, on one thread. Every step may be
 * repeated, so the remedy for any fault is another runner, on this node or the next active
 * controller. A runner that has been overtaken ends at its next commit.
 */
final class RestoreRunner {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreRunner.class);
  private static final long TIMEOUT_MILLIS = 3_000;
  private static final long PAGE_TIMEOUT_MILLIS = 5 * 60_000;
  private static final long COMMIT_EVERY_MILLIS = 1_000;
  private static final long POLL_MILLIS = 100;
  private static final int AUDIT_COMMIT_BYTES = 128 << 10;
  private static final int MAX_UNARCHIVED_ENTRIES = 5_000;

  private final RestoreContext context;
  private final StoredRestore.Request request;
  private final List<String> notes = new ArrayList<>();
  private Progress progress;

  RestoreRunner(RestoreContext context, StoredRestore restore) {
    this.context = context;
    this.request = restore.request();
    this.progress = restore.progress();
  }

  /** Returns when the restore has ended, or must wait. The metadata then says why. */
  void run() throws InterruptedException {
    try {
      if (request.source().isSent()) {
        awaitForest();
      } else {
        restoreFromStore();
      }
    } catch (CancellationException _) {
      throw new InterruptedException();
    } catch (RuntimeException failure) {
      Refusal refusal = StoreCalls.asRefusal(failure);
      LOG.warn("The restore cannot go on: {}", refusal.detail());
      commit(
          refusal.code().isTemporary()
              ? progress.waitingFor(refusal.detail())
              : progress.noting(notes, true).failing(refusal.detail()));
    }
  }

  private void restoreFromStore() throws InterruptedException {
    try (BackupRepository store = StoreCalls.open(context.stores(), request.options().from())) {
      var backup =
          new StoredBackupReader(
              store, store.read(request.source().manifest(), BackupManifest.class));
      while (progress.step() != Restore.Step.FINISHED) {
        LOG.info("The restore of {} is at the step {}", request.source().id(), progress.step());
        switch (progress.step()) {
          case PREPARING -> prepare(backup);
          case LINKS -> loadLinks(backup);
          case FOREST -> awaitForest();
          case FINISHING -> finish(backup);
          case FINISHED -> {}
        }
      }
      LOG.info("The backup {} is restored", request.source().id());
    }
  }

  private void prepare(StoredBackupReader backup) {
    context.metadata().metadata().requireFinalizedForRestore();
    SettingsBackup.Head head = backup.settings().head();
    Restored restored = restoredFirst(access(backup, head), head);
    // Every failure asks for --resume, so that alone is no choice between two holds.
    boolean keepsOwnHolds =
        request.options().resume() && progress.notes().contains(Restore.STOPPED_AT_HOLD);
    boolean complete = settingsRestore(head).beforeLinks(keepsOwnHolds, this::note);
    commit(progress.noting(notes, complete).at(Restore.Step.LINKS), restored);
  }

  private void loadLinks(StoredBackupReader backup) throws InterruptedException {
    var pages = new PageQueue(backup.manifest().shards(), backup.store()::pages, progress.links());
    LongSupplier clock = context.endpoint().loop()::nowMillis;
    var links = new LinkRestore(pages, context.metadata()::ready, this::load, clock);
    long committedMillis = clock.getAsLong();
    while (!pages.isDone()) {
      Instant weekAgo =
          new ClockJumps(context.metadata().metadata().clockJumps())
              .reachingBackTo(context.calendar().instant().minus(StoredRestore.RESUMABLE_FOR));
      if (request.beganMillis() < weekAgo.toEpochMilli()) {
        throw new Refusal(Code.CONFLICT, "It began over a week ago, so it needs a new cluster.");
      }
      links.advance();
      links.awaitReply();
      if (clock.getAsLong() - committedMillis >= COMMIT_EVERY_MILLIS) {
        commit(progress.withLinks(pages.savedLinks()).waitingFor(links.trouble()));
        committedMillis = clock.getAsLong();
      }
    }
    commit(progress.withLinks(pages.savedLinks()).at(Restore.Step.FOREST));
  }

  private CompletableFuture<?> load(int node, PageQueue.Page page) {
    var load = new PageLoader.LoadPage(request.options().from(), page.entry(), page.offset());
    return context.endpoint().peers().call(node, load, PAGE_TIMEOUT_MILLIS);
  }

  /** Sensors may have added links meanwhile, and no cut can have dropped any. */
  private void awaitForest() throws InterruptedException {
    commit(progress.waitingFor(null));
    while (context.metadata().metadata().forests().serving().wasDiscarded()) {
      Thread.sleep(POLL_MILLIS);
    }
    long more =
        call(() -> context.questions().summary(Freshness.FRESH)).links() - request.source().links();
    if (more < 0) {
      throw new Refusal(Code.CONFLICT, "The backup's pages lack " + -more + " of its links.");
    } else if (more > 0) {
      note("The cluster also has " + more + " links that are not from the backup.");
    }
    Progress built = progress.noting(notes, true).at(Restore.Step.FINISHING);
    commit(built.keepingNotes());
  }

  private void finish(StoredBackupReader backup) throws InterruptedException {
    SettingsBackup settings = backup.settings();
    SettingsBackup.Head head = settings.head();
    var watches =
        new WatchRestore(
            head.webhookPrefixes(),
            head.watches(),
            settings::watch,
            !request.options().withoutWebhooks());
    SettingsRestore restore = settingsRestore(head);
    boolean complete = restore.afterLinks(head.views(), watches);
    for (int page = 0; page < head.auditPages(); page++) {
      restoreAudit(settings.auditPage(page));
    }
    AccessRestore access = access(backup, head);
    Backup.Safeguards people = access.stillToShutOut(restore::history);
    if (request.options().resume() || people != null) {
      commit(progress, new Restored(access.tokensToAdd(), Map.of(), List.of(), people));
    }
    complete &= access.report(call(context.node().tokens()::list), this::note);
    notePolicies(head);
    commit(progress.noting(notes, complete).at(Restore.Step.FINISHED));
  }

  private AccessRestore access(StoredBackupReader backup, SettingsBackup.Head head) {
    return new AccessRestore(
        LearnedSettings.areIn(head.point())
            ? head.tokens()
            : UnstatedSites.awaitedIn(head.tokens()),
        backup.revocations(request.options().withTokens() ? head.tokens() : List.of()).orElse(null),
        request.options().withTokens());
  }

  private Restored restoredFirst(AccessRestore access, SettingsBackup.Head head) {
    Backup.Safeguards safeguards = access.safeguards(LearnedSettings.safeguardsOf(head.point()));
    return new Restored(access.tokensToAdd(), head.policies(), List.of(), safeguards);
  }

  private void notePolicies(SettingsBackup.Head head) {
    Map<String, StoredPolicy> policies = context.metadata().metadata().retention().policies();
    head.policies()
        .forEach(
            (id, policy) -> {
              StoredPolicy own = policies.get(id);
              if (own == null || !own.policy().equals(policy)) {
                note(
                    "The policy "
                        + id
                        + " is left out: this cluster has another, or no room for it.");
              } else if (own.paused()) {
                note("The policy " + id + " is paused until you set it again.");
              }
            });
  }

  private void restoreAudit(List<AuditEntry> page) throws InterruptedException {
    var left = new ArrayDeque<>(page);
    left.removeIf(entry -> entry.number() <= progress.audit());
    while (!left.isEmpty()) {
      var some = new ArrayList<AuditEntry>();
      for (int bytes = 0; bytes < AUDIT_COMMIT_BYTES && !left.isEmpty(); ) {
        some.add(left.remove());
        bytes += CborCodec.encode(some.getLast()).length;
      }
      awaitArchives();
      commit(
          progress.withAudit(some.getLast().number()),
          new Restored(List.of(), Map.of(), some, null));
    }
  }

  /** The controller keeps in memory the entries that the nodes have yet to copy. */
  private void awaitArchives() throws InterruptedException {
    while (!auditAfter(auditAfter(0).archived() + MAX_UNARCHIVED_ENTRIES).entries().isEmpty()) {
      Thread.sleep(POLL_MILLIS);
    }
  }

  private AuditPage auditAfter(long number) {
    return call(() -> context.controller().call(new ReadAudit(number, 1), TIMEOUT_MILLIS));
  }

  /** The commit shows that the restore was still at this step once the token had been issued. */
  private SettingsRestore settingsRestore(SettingsBackup.Head head) {
    FencingToken fence = call(() -> context.node().fence("/v1/restore"));
    commit(progress);
    return new SettingsRestore(
        new NodeTarget(context.node(), request.by(), fence),
        request.source().id(),
        head.point(),
        request.options().resume(),
        this::note);
  }

  private void note(String sentence) {
    LOG.info("{}", sentence);
    notes.add(sentence);
  }

  private void commit(Progress next) {
    commit(next, Restored.NOTHING);
  }

  private void commit(Progress next, Restored restored) {
    var advance = new AdvanceRestore(new StoredRestore(request, progress), next, restored);
    await(context.controller().call(advance, TIMEOUT_MILLIS));
    progress = next;
  }
}
