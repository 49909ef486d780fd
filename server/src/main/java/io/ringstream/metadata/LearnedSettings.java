package io.ringstream.metadata;

import io.ringstream.api.Backup;
import io.ringstream.api.Realm;
import io.ringstream.api.SenderFact;
import io.ringstream.api.Token;
import io.ringstream.service.Spelling;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes what a cluster has learned into a backup and back. No request could set it as it was. */
public final class LearnedSettings {
  private LearnedSettings() {}

  /** What tokens state counts among the spellings, since their links come back without them. */
  public static Backup.Learned of(ClusterMetadata metadata) {
    var claimed = new TreeMap<String, String>();
    // A batch with a reserved name may be among the backup's links.
    metadata
        .naming()
        .realms()
        .forEach(
            (realm, stored) -> {
              if (stored.realm().state() != Realm.State.SET) {
                claimed.put(realm, stored.realm().name());
              }
            });
    var stated = new ArrayList<Spelling>();
    for (Token token : metadata.access().tokens().tokens()) {
      String site = token.awaitsSite() ? "" : token.site();
      stated.add(new Spelling(token.name(), Spelling.Kind.SITE, site));
      stated.add(new Spelling(token.name(), Spelling.Kind.REALM, token.stated(SenderFact.REALM)));
    }
    stated.removeIf(it -> it.value().isEmpty());
    List<Backup.Spelling> spellings =
        Spellings.in(metadata).with(stated, 0).uses().stream()
            .map(Spellings.Use::spelling)
            // It matters only to watches from before it, and a restore sets them all anew.
            .filter(it -> it.kind() != Spelling.Kind.UPGRADE)
            .map(
                it ->
                    new Backup.Spelling(
                        it.sender(), it.kind().name().toLowerCase(Locale.ROOT), it.value()))
            .toList();
    return new Backup.Learned(claimed, spellings, metadata.retention().knownTags());
  }

  /** Whether the backup is of a cluster at feature level 4 or later. */
  public static boolean areIn(Backup point) {
    return point.safeguards() != null && point.safeguards().learned() != null;
  }

  /**
   * The safeguards to restore. An earlier backup does not say who named a realm. Each name that a
   * logon could have given then counts as claimed, because a name that is set joins the accounts of
   * all domains that call themselves so.
   */
  public static Backup.@Nullable Safeguards safeguardsOf(Backup point) {
    var claimed = new TreeMap<>(point.realms());
    claimed
        .entrySet()
        .removeIf(
            it -> !List.of(it.getKey(), Realm.firstLabel(it.getKey())).contains(it.getValue()));
    if (areIn(point) || claimed.isEmpty()) {
      return point.safeguards();
    }
    Backup.Safeguards known =
        Objects.requireNonNullElse(point.safeguards(), Backup.Safeguards.NONE);
    return new Backup.Safeguards(
        known.clockJumps(), known.shutOut(), new Backup.Learned(claimed, List.of(), List.of()));
  }

  public static Map<String, String> claimedRealmsOf(Backup point) {
    Backup.Safeguards safeguards = safeguardsOf(point);
    Backup.Learned learned = safeguards == null ? null : safeguards.learned();
    return learned == null ? Map.of() : learned.claimedRealms();
  }

  /** Adds to what the cluster has learned itself, and replaces none of that. */
  public static ClusterMetadata addTo(
      ClusterMetadata metadata, Backup.Learned learned, int maxKnownTags) {
    List<Spelling> spellings =
        learned.spellings().stream()
            .map(
                it ->
                    new Spelling(
                        it.sender(),
                        Spelling.Kind.valueOf(it.kind().toUpperCase(Locale.ROOT)),
                        it.value()))
            .toList();
    List<String> tags =
        Stream.concat(metadata.retention().knownTags().stream(), learned.knownTags().stream())
            .distinct()
            .limit(maxKnownTags)
            .sorted()
            .toList();
    RealmTable realms =
        new RealmTable(metadata.naming().realms()).withClaimed(learned.claimedRealms());
    ClusterMetadata next = metadata.withRealms(realms.realms()).withKnownTags(tags);
    // They were in use before anything that the restored cluster has.
    return spellings.isEmpty() ? next : Spellings.in(next).with(spellings, 0).storedIn(next);
  }
}
