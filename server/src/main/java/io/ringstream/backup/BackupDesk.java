package io.ringstream.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.dynatrace.hash4j.hashing.Hashing;
import io.ringstream.api.Backup;
import io.ringstream.api.Code;
import io.ringstream.api.Order;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import io.ringstream.control.ControlClient;
import io.ringstream.control.ControlMessages.Present;
import io.ringstream.control.ControlMessages.Read;
import io.ringstream.control.ControlMessages.RecordAudit;
import io.ringstream.cut.OrderDesk;
import io.ringstream.fair.Sender;
import io.ringstream.link.Batch;
import io.ringstream.link.PackedChunk;
import io.ringstream.net.Endpoint;
import io.ringstream.net.PeerFailure;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Directive;
import io.ringstream.plan.Plan;
import io.ringstream.plan.StandingHold;
import io.ringstream.service.Cluster;
import io.ringstream.shard.ShardMessages.Export;
import io.ringstream.shard.ShardMessages.Exported;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** Serves backups and restores. Any thread may call; the work is done on the scan loop. */
public record BackupDesk(
    Endpoint scan,
    Briefing briefing,
    ControlClient control,
    Cluster.Links links,
    OrderDesk orders,
    InstantSource calendar)
    implements Cluster.Backups {
  private static final long PATIENCE_MILLIS = 3_000;

  /** No token has this name. So any admin can resume a restore, and no sensor can disturb one. */
  private static final String RESTORER = "(restore)";

  @Override
  public CompletableFuture<Backup> begin(String by) {
    return control
        .call(new Read(), PATIENCE_MILLIS)
        .thenCompose(
            present ->
                control
                    .call(
                        new RecordAudit(by, "backup.begun", Long.toString(present.watermark()), ""),
                        PATIENCE_MILLIS)
                    .thenApply(_ -> backupAt(present)));
  }

  @Override
  public CompletableFuture<Backup.Page> page(
      int shard, long from, long to, long watermark, long planVersion) {
    Plan plan = briefing.plan();
    if (shard >= plan.shards().size()) {
      throw new Refusal(Code.NOT_FOUND, "There is no shard " + shard + ".");
    }
    // The leader comes last, as it has the most to do.
    List<Integer> copies = plan.placement(shard).holders().reversed();
    return ask(copies, new Export(shard, from, to, watermark, planVersion))
        .thenApply(
            page ->
                new Backup.Page(
                    page.reached(),
                    page.chunks().stream().mapToInt(PackedChunk::links).sum(),
                    Pages.encode(page.chunks())));
  }

  @Override
  public CompletableFuture<Receipt> restore(String stream, long sequence, byte[] page, String by) {
    return scan.loop()
        .submitReadOnly(
            () -> {
              long hash = Hashing.komihash5_0().hashBytesToLong(page);
              var origin = Batch.Origin.of(RESTORER, stream, sequence, hash);
              return completedFuture(
                  new Batch(origin, new Sender(by, stream), Pages.decode(page, calendar.millis())));
            })
        .thenCompose(
            batch ->
                links
                    .save(batch)
                    .thenApply(saved -> new Receipt(saved, batch.links(), Map.of(), List.of())));
  }

  @Override
  public CompletableFuture<Order> restore(Backup.Mute mute, String by) {
    return orders.placeAsOf(mute.nowMillis(), Order.Kind.MUTE, mute.id(), mute.where(), null, by);
  }

  private Backup backupAt(Present present) {
    Plan plan = briefing.atLeast(present.planVersion());
    List<Backup.Mute> mutes =
        plan.mutes(plan.ordersInEffectAt(present.watermark())).stream()
            .map(Directive::terms)
            .map(terms -> new Backup.Mute(terms.id(), terms.predicate(), terms.atMillis()))
            .toList();
    return new Backup(
        present.watermark(),
        present.planVersion(),
        LongStream.of(present.positions()).boxed().toList(),
        mutes,
        StandingHold.predicates(plan.holds()));
  }

  /** A copy's refusal is final: another that has yet to hear of the cut would only put it off. */
  private CompletableFuture<Exported> ask(List<Integer> copies, Export request) {
    return scan.call(copies.getFirst(), request, PATIENCE_MILLIS)
        .exceptionallyCompose(
            failure ->
                copies.size() > 1 && PeerFailure.cause(failure) instanceof PeerFailure
                    ? ask(copies.subList(1, copies.size()), request)
                    : failedFuture(failure));
  }
}
