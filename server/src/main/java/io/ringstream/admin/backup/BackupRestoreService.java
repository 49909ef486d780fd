package io.ringstream.admin.backup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.collect.Maps;
import io.ringstream.api.Backup;
import io.ringstream.api.Code;
import io.ringstream.api.Job;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.protocol.ControllerMessages.ReadFinalWatermark;
import io.ringstream.controller.protocol.ControllerMessages.ReadResponse;
import io.ringstream.controller.protocol.ControllerMessages.RecordAudit;
import io.ringstream.controller.rename.HoldCheck;
import io.ringstream.job.JobService;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.IngestFile;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.LearnedSettings;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.StoredHold;
import io.ringstream.model.Batch;
import io.ringstream.model.PackedChunk;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.service.Author;
import io.ringstream.service.ClusterApi;
import io.ringstream.shard.protocol.ShardMessages.Export;
import io.ringstream.shard.protocol.ShardMessages.Exported;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Serves backups and restores. Any thread may call; the work is done on the scan loop. */
public record BackupRestoreService(
    LoopRpc scan,
    MetadataCache metadataCache,
    ControllerClient controller,
    ClusterApi.Links links,
    JobService jobs,
    HoldCheck holds,
    InstantSource calendar)
    implements ClusterApi.Backups {
  private static final long TIMEOUT_MILLIS = 3_000;

  @Override
  public CompletableFuture<Backup> begin(String by) {
    requireFinalLinks(metadataCache.metadata());
    return controller
        .call(new ReadFinalWatermark(), TIMEOUT_MILLIS)
        .thenCompose(
            present ->
                controller
                    .call(
                        new RecordAudit(by, "backup.begun", Long.toString(present.watermark()), ""),
                        TIMEOUT_MILLIS)
                    .thenCompose(
                        _ -> scan.loop().submitReadOnly(() -> completedFuture(backupAt(present)))));
  }

  @Override
  public CompletableFuture<Backup.Page> page(
      int shard, long from, long to, long watermark, long metadataVersion) {
    ClusterMetadata metadata = metadataCache.metadata();
    if (shard >= metadata.placements().shards().size()) {
      throw new Refusal(Code.NOT_FOUND, "There is no shard " + shard + ".");
    }
    // The leader comes last, as it has the most to do.
    List<Integer> replicas = metadata.placements().placement(shard).holders().reversed();
    return ask(replicas, new Export(shard, from, to, watermark, metadataVersion))
        .thenApply(
            page ->
                new Backup.Page(
                    page.reached(),
                    page.chunks().stream().mapToInt(PackedChunk::links).sum(),
                    BackupPageCodec.encode(page.chunks())));
  }

  @Override
  public CompletableFuture<Receipt> restore(String stream, long sequence, byte[] page, String by) {
    return scan.loop()
        .submitReadOnly(
            () -> {
              long hash = Hashing.komihash5_0().hashBytesToLong(page);
              var origin = Batch.Origin.of(Batch.Origin.RESTORER, stream, sequence, hash);
              return completedFuture(
                  new Batch(
                      origin,
                      new ClientKey(by, stream),
                      BackupPageCodec.decode(page, calendar.millis())));
            })
        .thenCompose(
            batch ->
                links
                    .save(batch)
                    .thenApply(saved -> new Receipt(saved, batch.links(), Map.of(), List.of())));
  }

  @Override
  public CompletableFuture<Job> restore(Backup.Mute mute, Author author) {
    return jobs.restore(mute, author);
  }

  private static void requireFinalLinks(ClusterMetadata metadata) {
    metadata.requireNoUnfinishedRestore();
    if (!metadata.inheritance().migration().areLinksFinal()) {
      throw Refusal.unavailable(
          "The upgrade is still comparing the replicas. Make the backup once the status no longer says so.");
    }
  }

  private Backup backupAt(ReadResponse present) {
    ClusterMetadata metadata = metadataCache.atLeast(present.metadataVersion());
    requireFinalLinks(metadata);
    List<Backup.Mute> mutes =
        metadata.mutes(metadata.jobs().inEffectAt(present.watermark())).stream()
            .map(JobRecord::spec)
            .map(spec -> new Backup.Mute(spec.id(), spec.predicate(), spec.atMillis()))
            .toList();
    return new Backup(
        present.watermark(),
        present.metadataVersion(),
        LongStream.of(present.positions()).boxed().toList(),
        mutes,
        new TreeMap<>(
            Maps.transformValues(holds.forBackup(metadata), BackupRestoreService::predicateOf)),
        unfinishedTaggings(metadata, present.watermark()),
        Maps.transformValues(metadata.naming().realms(), stored -> stored.realm().name()),
        Maps.transformValues(
            IngestFile.mappingsIn(metadata.naming().ingestFiles()), IngestFile::get),
        Optional.ofNullable(metadata.naming().ingestFiles().get(IngestFile.ASSETS))
            .map(IngestFile::get)
            .orElse(""),
        safeguardsOf(metadata));
  }

  static Backup.Safeguards safeguardsOf(ClusterMetadata metadata) {

    return new Backup.Safeguards(
        metadata.clockJumps().stream()
            .map(it -> new Backup.Jump(it.afterMillis(), it.toMillis(), it.aheadMillis()))
            .toList(),
        metadata.access().signOn().shutOutPeople(),
        metadata.featureLevel() >= FeatureLevels.FOURTH ? LearnedSettings.of(metadata) : null);
  }

  /**
   * No text says what a hold keeps whose meaning an upgrade has changed. A restore cannot compile
   * this one, and so holds every link and tells the admin.
   */
  static String predicateOf(StoredHold hold) {
    return hold.alsoKeeps() == null
        ? hold.keep()
        : "<also in its meaning before the upgrade> " + hold.keep();
  }

  /** The metadata may be newer than the watermark. */
  static List<Backup.Tagging> unfinishedTaggings(ClusterMetadata metadata, long watermark) {
    return Stream.concat(metadata.jobs().retiredFailures().stream(), metadata.jobs().all().stream())
        .filter(job -> job.kind() == Job.Kind.TAGGING)
        .filter(
            job ->
                switch (job.state()) {
                  case JobRecord.Queued _, JobRecord.Running _ -> true;
                  case JobRecord.Done done -> done.watermark() > watermark;
                  case JobRecord.Failed _ ->
                      metadata.jobs().failedTaggings().contains(job.number());
                  case JobRecord.Cancelled _ -> false;
                })
        .map(JobRecord::spec)
        .map(
            spec ->
                new Backup.Tagging(
                    spec.id(), requireNonNull(spec.tag()), predicateOrAll(spec), spec.atMillis()))
        .toList();
  }

  /** A retired failure does not keep a long predicate, so it may have matched any link. */
  private static String predicateOrAll(JobSpec tagging) {
    return tagging.predicate().isEmpty() ? "true" : tagging.predicate();
  }

  /**
   * A replica's refusal is final: asking another that has not heard of the cut would only delay it.
   */
  private CompletableFuture<Exported> ask(List<Integer> replicas, Export request) {
    return scan.call(replicas.getFirst(), request, TIMEOUT_MILLIS)
        .exceptionallyCompose(
            failure ->
                replicas.size() > 1 && RpcException.cause(failure) instanceof RpcException
                    ? ask(replicas.subList(1, replicas.size()), request)
                    : failedFuture(failure));
  }
}
