package io.ringstream.gateway.endpoints;

import com.google.common.base.Enums;
import io.ringstream.api.Backup;
import io.ringstream.api.Code;
import io.ringstream.api.Link;
import io.ringstream.api.Realm;
import io.ringstream.api.Refusal;
import io.ringstream.api.Restore;
import io.ringstream.api.SenderFact;
import io.ringstream.gateway.request.AdmittedRequest;
import io.ringstream.gateway.request.JsonBody;
import io.ringstream.gateway.request.StrictDecoding;
import io.ringstream.ingest.format.table.NameKind;
import io.ringstream.metadata.ClockJumps;
import io.ringstream.metadata.SignOnState;
import io.ringstream.metadata.Spellings;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.service.Author;
import io.ringstream.service.ClusterApi;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Serves the HTTP endpoints that start a restore, and take it through its steps. */
public record RestoreEndpoints(ClusterApi cluster) {
  private static final int MAX_ID_BYTES = 300;

  /** A restore adds to the people who are shut out, also beyond the limit for admins. */
  private static final int MAX_SHUT_OUT = 2 * SignOnState.MAX_SHUT_OUT;

  public CompletableFuture<Restore> start(AdmittedRequest call) {
    JsonBody body =
        call.json()
            .only("from", "backup", "with_tokens", "without_webhooks", "with_webhooks", "resume");
    var options =
        new Restore.Options(
            body.text("from"),
            body.has("backup")
                ? StrictDecoding.name("backup", body.text("backup"), 1, MAX_ID_BYTES)
                : null,
            body.isOn("with_tokens"),
            body.isOn("without_webhooks"),
            body.isOn("resume"));
    boolean withWebhooks = body.isOn("with_webhooks");
    if (withWebhooks && options.withoutWebhooks()) {
      throw StrictDecoding.invalid("with_webhooks", "cannot go with without_webhooks");
    }
    Author author = call.author();
    if (withWebhooks || !options.resume()) {
      return cluster.restores().start(options, author);
    }
    // A trial that is resumed stays one, or its alerts would reach the real cluster's receivers.
    var trial =
        new Restore.Options(options.from(), options.backup(), options.withTokens(), true, true);
    return isTrial()
        .thenCompose(isTrial -> cluster.restores().start(isTrial ? trial : options, author));
  }

  private CompletableFuture<Boolean> isTrial() {
    return cluster
        .restores()
        .find()
        .thenApply(Restore::withoutWebhooks)
        .exceptionallyCompose(
            failure ->
                RpcException.cause(failure) instanceof Refusal refusal
                        && refusal.code() == Code.NOT_FOUND
                    ? CompletableFuture.completedFuture(false)
                    : CompletableFuture.failedFuture(failure));
  }

  public CompletableFuture<Restore> report(AdmittedRequest call) {
    JsonBody body =
        call.json()
            .only(
                "backup",
                "links",
                "step",
                "complete",
                "without_webhooks",
                "safeguards",
                "stopped_at_hold");
    Restore.Step step =
        switch (body.text("step")) {
          case "preparing" -> Restore.Step.PREPARING;
          case "links" -> Restore.Step.LINKS;
          case "forest" -> Restore.Step.FOREST;
          case "finished" -> Restore.Step.FINISHED;
          default ->
              throw new Refusal(
                  Code.INVALID_REQUEST, "The step must be preparing, links, forest or finished.");
        };
    var report =
        new Restore.Report(
            StrictDecoding.name("backup", body.text("backup"), 1, MAX_ID_BYTES),
            body.whole("links", 0, StrictDecoding.MAX_WHOLE),
            step,
            body.isOn("complete"),
            body.isOn("without_webhooks"),
            body.has("safeguards") ? safeguards(body.object("safeguards")) : null,
            body.isOn("stopped_at_hold"));
    return cluster.restores().report(report, call.author());
  }

  private static Backup.Safeguards safeguards(JsonBody body) {
    body.only("clock_jumps", "shut_out", "learned");
    return new Backup.Safeguards(
        body.objects("clock_jumps", ClockJumps.MAX_JUMPS).stream()
            .map(RestoreEndpoints::jump)
            .toList(),
        body.objects("shut_out", MAX_SHUT_OUT).stream().map(RestoreEndpoints::shutOut).toList(),
        body.has("learned") ? learned(body.object("learned")) : null);
  }

  private static Backup.Learned learned(JsonBody body) {
    body.only("claimed_realms", "spellings", "known_tags");
    JsonBody realms = body.object("claimed_realms");
    var claimed = new TreeMap<String, String>();
    for (String realm : realms.fields()) {
      String name = realms.text(realm);
      if (!Realm.canHaveShortName(realm)
          || !List.of(realm, Realm.firstLabel(realm)).contains(name)) {
        throw StrictDecoding.invalid(
            "claimed_realms", "must map whole realms to themselves or to their first labels");
      }
      claimed.put(realm, name);
    }
    List<String> tags = body.texts("known_tags", ClusterApi.Jobs.MAX_KNOWN_TAGS);
    tags.forEach(tag -> StrictDecoding.name("known_tags", tag, 1, Link.MAX_TAG_BYTES));
    return new Backup.Learned(
        claimed,
        body.objects("spellings", Spellings.MAX_USES + NameKind.values().length).stream()
            .map(RestoreEndpoints::spelling)
            .toList(),
        tags);
  }

  private static Backup.Spelling spelling(JsonBody body) {
    body.only("sender", "kind", "value");
    String kind = body.text("kind");
    String value = body.text("value");
    boolean isTitle = Enums.getIfPresent(NameKind.class, value).isPresent();
    return new Backup.Spelling(
        StrictDecoding.name("sender", body.text("sender"), 0, MAX_ID_BYTES),
        kind,
        switch (kind) {
          case "site" -> SenderFact.SITE.normalize(value);
          case "realm" -> SenderFact.REALM.normalize(value);
          default -> {
            if (!kind.equals("title") || !isTitle) {
              throw StrictDecoding.invalid("spellings", "must be sites, realms or known titles");
            }
            yield value;
          }
        });
  }

  private static Backup.Jump jump(JsonBody body) {
    body.only("after_millis", "to_millis", "ahead_millis");
    return new Backup.Jump(
        body.whole("after_millis", 0, Link.MAX_TIME_MILLIS),
        body.whole("to_millis", 0, Link.MAX_TIME_MILLIS),
        body.whole("ahead_millis", 0, Link.MAX_TIME_MILLIS));
  }

  private static Backup.ShutOut shutOut(JsonBody body) {
    body.only("name", "accounts");
    return new Backup.ShutOut(
        StrictDecoding.name("name", body.text("name"), 1, MAX_ID_BYTES),
        body.texts("accounts", SignOnState.MAX_ACCOUNTS_OF_A_NAME).stream()
            .map(it -> StrictDecoding.name("accounts", it, 1, MAX_ID_BYTES))
            .toList());
  }
}
