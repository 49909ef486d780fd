package io.ringstream.metadata;

import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.ZonePinner;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A hold, and who set it when.
 *
 * @param keep the predicate as it was written. It is compiled for each cut, with that cut's time.
 * @param bytes about how much it adds to each cut
 * @param cancelled the ids of the cuts that setting it cancelled, for the reply to a retry
 * @param alsoKeeps further links that it keeps, because it kept them before an upgrade
 * @param doubt further links that it keeps, because names may have changed since it was set
 */
public record StoredHold(
    String keep,
    int bytes,
    String by,
    long sinceMillis,
    List<String> cancelled,
    @Nullable Formula alsoKeeps,
    @Since(FeatureLevels.FOURTH) @Nullable NameDoubt doubt) {
  public StoredHold(String keep, int bytes, String by, long sinceMillis, List<String> cancelled) {
    this(keep, bytes, by, sinceMillis, cancelled, null, null);
  }

  public StoredHold alsoKeeping(Formula more) {
    return new StoredHold(keep, bytes, by, sinceMillis, cancelled, more, doubt);
  }

  public StoredHold with(@Nullable NameDoubt next) {
    return new StoredHold(keep, bytes, by, sinceMillis, cancelled, alsoKeeps, next);
  }

  /** This hold, once that admin has set it again as it stands. */
  public StoredHold confirmed(String admin, long atMillis) {
    return new StoredHold(keep, bytes, admin, atMillis, List.of(), alsoKeeps, null);
  }

  /** With the doubt that it has at that feature level, whether or not that is stored. */
  public StoredHold atLevel(int featureLevel) {
    return with(NameDoubt.atLevel(featureLevel, doubt, keep));
  }

  /** A cut has the rules of each time zone once, so those count for no hold. */
  public static int bytesOf(String keep, Formula formula) {
    return Math.max(
        CborCodec.encode(ZonePinner.unpin(formula, new TreeMap<>())).length,
        CborCodec.encode(keep).length);
  }

  /** The predicate of each hold, by id. */
  public static Map<String, String> predicates(Map<String, StoredHold> holds) {
    var predicates = new TreeMap<String, String>();
    holds.forEach((id, hold) -> predicates.put(id, hold.keep()));
    return predicates;
  }
}
