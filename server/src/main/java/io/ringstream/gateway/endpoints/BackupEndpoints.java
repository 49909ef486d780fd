package io.ringstream.gateway.endpoints;

import io.ringstream.api.Backup;
import io.ringstream.api.Code;
import io.ringstream.api.Job;
import io.ringstream.api.Link;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import io.ringstream.gateway.request.AdmittedRequest;
import io.ringstream.gateway.request.JsonBody;
import io.ringstream.gateway.request.StrictDecoding;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.service.ClusterApi;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Serves the HTTP endpoints for backups and restores. */
public record BackupEndpoints(ClusterApi cluster) {

  public static final List<String> PAGE_PARAMETERS =
      List.of("from", "to", "watermark", "plan_version");

  /** A caller that knows another format would leave things out, and report success. */
  public CompletableFuture<Backup> begin(AdmittedRequest call) {
    String format = call.header(Backup.FORMAT_HEADER);
    boolean isUpgrading = cluster.featureLevel() < FeatureLevels.FOURTH;
    if (!Backup.FORMAT.equals(format) && !(isUpgrading && Backup.EARLIER_FORMAT.equals(format))) {
      throw new Refusal(
          Code.INVALID_REQUEST,
          "A backup must include the holds, watches, views, mappings, assets, realms, unfinished taggings and all safeguards. Upgrade the command, or send the header %s: %s if your program saves those."
              .formatted(Backup.FORMAT_HEADER, Backup.FORMAT));
    }
    return cluster.backups().begin(call.caller());
  }

  /** Its callers never say when the last link is in, so the cluster would answer from a part. */
  public CompletableFuture<?> beginRestore(AdmittedRequest call) {
    return CompletableFuture.failedFuture(
        new Refusal(
            Code.INVALID_REQUEST,
            "A restore must tell the cluster when all links are in. Upgrade the command, or have your program call PUT /v1/restore/progress."));
  }

  public CompletableFuture<Backup.Page> page(AdmittedRequest call) {
    long from = whole(call, "from", 0);
    return cluster
        .backups()
        .page(
            (int) StrictDecoding.whole("id", call.id(), 0, Integer.MAX_VALUE),
            from,
            whole(call, "to", from + 1),
            whole(call, "watermark", 0),
            whole(call, "plan_version", 0));
  }

  public CompletableFuture<Receipt> restorePage(AdmittedRequest call) {
    long sequence = whole(call, "sequence", 0);
    try (InputStream body = call.body()) {
      return cluster.backups().restore(call.id(), sequence, body.readAllBytes(), call.caller());
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }

  public CompletableFuture<Job> restoreMute(AdmittedRequest call) {
    JsonBody body = call.json().only("where", "now_millis");
    long now = body.whole("now_millis", 0, Link.MAX_TIME_MILLIS);
    return cluster
        .backups()
        .restore(new Backup.Mute(call.id(), body.text("where"), now), call.author());
  }

  private static long whole(AdmittedRequest call, String name, long min) {
    String digits = Objects.requireNonNullElse(call.query().optional(name), "");
    return StrictDecoding.whole(name, digits, min, StrictDecoding.MAX_WHOLE);
  }
}
