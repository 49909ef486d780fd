package io.ringstream.controller;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.api.Restore;
import io.ringstream.api.Token;
import io.ringstream.controller.protocol.WatchMessages.PutWatch;
import io.ringstream.metadata.StoredRestore;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.service.Author;
import io.ringstream.watch.ListPatterns;
import io.ringstream.watch.StoredWatch;
import io.ringstream.watch.WatchLogRecord;
import io.ringstream.watch.WatchState;
import io.ringstream.watch.Webhook;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Checks a request to set a watch, and turns it into records for the log. */
record WatchUploadPlanner(InstantSource calendar, RandomGenerator random, long memoryBytes) {
  private static final int UPLOAD_PART_BYTES = 384 << 10;
  private static final int SECRET_BYTES = 32;

  /**
   * A restore sets its watches whatever memory they take, as an upgrade keeps them. They were
   * accepted once, perhaps by a version that gave watches no share of the heap.
   */
  WatchUploadPlanner during(@Nullable StoredRestore restore, Author author) {
    return isRestoring(restore, author)
        ? new WatchUploadPlanner(calendar, random, Long.MAX_VALUE)
        : this;
  }

  static boolean isRestoring(@Nullable StoredRestore restore, Author author) {
    return restore != null
        && restore.progress().step() == Restore.Step.FINISHING
        && author.role() == Token.Role.ADMIN;
  }

  /**
   * Returns no changes if the watch is already set like that, and otherwise an upload followed by
   * the watch.
   */
  List<WatchLogRecord> changesFor(PutWatch request, WatchState state, int featureLevel) {
    if (request.lists().isOnGroups() && featureLevel < FeatureLevels.THIRD) {
      // A restore sets its watches without the gateway's checks.
      throw new Refusal(
          Code.CONFLICT, "A watch on groups must wait until the upgrade is finalized.");
    }
    if (featureLevel < FeatureLevels.THIRD
        && request.lists().hasTargets()
        && ListPatterns.of(request.lists()).all().size() > 0) {
      throw new Refusal(
          Code.CONFLICT,
          "A watch with targets can have networks and suffixes once the upgrade is finalized.");
    }
    StoredWatch old = state.watches().get(request.id());
    String owner =
        request
            .author()
            .nextOwner("watch", request.id(), old == null ? null : old.owner(), request.owner());
    Webhook webhook =
        old == null
            ? webhookFor(request, null, false)
            : webhookFor(request, old.webhook(), old.owner().equals(owner));
    if (old != null
        && old.owner().equals(owner)
        && (old.lists().readsLinks() || old.alertsLeft() > 0)
        && old.lists().equals(request.lists().replacing(old))
        && Objects.equals(old.webhook(), webhook)) {
      return List.of();
    }
    if (webhook != null && !webhook.isAllowedBy(state.prefixes())) {
      throw new Refusal(
          Code.INVALID_REQUEST,
          "'webhook' does not begin with a prefix that an admin has allowed.",
          Map.of("field", "webhook"));
    }
    WatchRoom.require(request, state, memoryBytes);
    var changes = new ArrayList<WatchLogRecord>();
    byte[] lists = CborCodec.encode(request.lists());
    for (int from = 0; from < lists.length; from += UPLOAD_PART_BYTES) {
      int to = Math.min(lists.length, from + UPLOAD_PART_BYTES);
      changes.add(new WatchLogRecord.Upload(changes.size(), Arrays.copyOfRange(lists, from, to)));
    }
    changes.add(
        new WatchLogRecord.Put(
            request.id(),
            webhook,
            request.by(),
            calendar.millis(),
            owner,
            /* keepsPairs= */ true,
            /* joinsSpellings= */ featureLevel >= FeatureLevels.THIRD,
            /* dropsFound= */ featureLevel >= FeatureLevels.FOURTH));
    return changes;
  }

  private @Nullable Webhook webhookFor(
      PutWatch request, @Nullable Webhook old, boolean ownerStays) {
    String url = request.url();
    String secret = request.secret();
    if (url == null) {
      return null;
    }
    String authorization = request.authorization();
    if (old != null && old.url().equals(url)) {
      // Whoever replaces a watch is not shown its header, so cannot be asked to repeat it.
      authorization = authorization == null && ownerStays ? old.authorization() : authorization;
      if (secret == null || secret.equals(old.secret())) {
        return new Webhook(url, authorization, old.secret(), old.secretOwner(), request.format());
      }
    }
    return new Webhook(
        url, authorization, secret == null ? newSecret() : secret, request.by(), request.format());
  }

  private String newSecret() {
    byte[] key = new byte[SECRET_BYTES];
    random.nextBytes(key);
    return Webhook.SECRET_PREFIX + Base64.getEncoder().encodeToString(key);
  }
}
