package io.ringstream.controller.rename;

import static io.ringstream.controller.rename.RenamingGuard.listed;

import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.Renaming;
import io.ringstream.metadata.StoredHold;
import io.ringstream.platform.codec.FeatureLevels;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Finds the holds and schedules that are known to miss a name which links get. It can overlook one,
 * so it only advises whoever sets them: {@link NameDoubts} keeps the links. Any thread may call.
 */
public final class HoldCheck {
  private static final String UNTRACEABLE =
      "nobody can tell whether a hold keeps those if it tests a name's length, or joins or compares it with other fields";
  private static final String UNTRACEABLE_REMEDY =
      "Set it again so that it compares names only with fixed texts, or tag its links and hold the tag";

  private static final String REMEDY =
      "Write both names, as in [src, dst].exists(e, e in ['OLD', 'NEW']), an address at any site as e.endsWith('/10.0.0.7'), and account:root@* as e.startsWith('account:root@'). Or tag the stored links, and hold the tag.";

  private static final String STAND_IN = "until-holds-are-mended";
  private static final String KEEP_ALL =
      "true // Another hold missed a name that a sender gave. Mend that one, and then lift this.";

  private final Renaming.Source source;
  private final MissedNames missed = new MissedNames();

  public HoldCheck(Renaming.Source source) {
    this.source = source;
  }

  /**
   * An earlier release can restore a backup from before the finalize, and puts no hold in doubt. So
   * if one misses a name, such a backup has another that keeps every link.
   */
  public Map<String, StoredHold> forBackup(ClusterMetadata metadata) {
    var holds = new TreeMap<>(metadata.retention().holds());
    List<StandingPredicate> named =
        StandingPredicate.keepingLinksIn(metadata).stream()
            .filter(StandingPredicate::isHold)
            .toList();
    if (metadata.featureLevel() < FeatureLevels.FOURTH && problem(metadata, named).isPresent()) {
      holds.put(STAND_IN, new StoredHold(KEEP_ALL, KEEP_ALL.length(), "", 0, List.of()));
    }
    return holds;
  }

  Optional<String> problem(ClusterMetadata metadata, List<StandingPredicate> holds) {
    if (holds.isEmpty()) {
      return Optional.empty();
    }
    // The completing of local accounts is left out, or no cluster would take an untraceable hold.
    ClusterMetadata uncompleted = metadata.withFeatureLevel(FeatureLevels.SECOND);
    var untraceable = new ArrayList<String>();
    var byRenaming = new LinkedHashMap<Renaming, List<StandingPredicate>>();
    for (StandingPredicate hold : holds) {
      if (hold.isHold()
          && !hold.isTraceable()
          && !source.forHolds(uncompleted, hold.setMillis()).isEmpty()) {
        untraceable.add(hold.id());
      }
      byRenaming
          .computeIfAbsent(source.forHolds(metadata, hold.setMillis()), _ -> new ArrayList<>())
          .add(hold);
    }
    if (!untraceable.isEmpty()) {
      return Optional.of(
          "Assets, sites, realms or tables' titles give links other names, and %s, as these do: %s. %s."
              .formatted(UNTRACEABLE, listed(untraceable), UNTRACEABLE_REMEDY));
    }
    var misses = new ArrayList<String>();
    byRenaming.forEach((renaming, some) -> misses.addAll(missed.by(some, renaming)));
    return misses.isEmpty()
        ? Optional.empty()
        : Optional.of("Links get names that these miss: %s. %s".formatted(listed(misses), REMEDY));
  }
}
