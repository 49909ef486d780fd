package io.ringstream.watch;

import io.ringstream.api.Alert;
import io.ringstream.api.Link;
import io.ringstream.metadata.ShardGap;
import io.ringstream.model.LinkAddress;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An alert as the controller keeps it. It has only its link's address, so that a cut leaves no copy
 * of the link behind.
 */
public record StoredAlert(
    long number,
    String watch,
    String a,
    @Nullable String b,
    long watermark,
    Instant at,
    @Nullable Long link,
    @Since(FeatureLevels.THIRD) @Nullable GroupChange groups) {
  /** What an alert of a watch on groups adds. */
  public record GroupChange(Alert.Group now, Alert.@Nullable Group was) {}

  public StoredAlert(
      long number,
      String watch,
      String a,
      @Nullable String b,
      long watermark,
      Instant at,
      @Nullable Long link) {
    this(number, watch, a, b, watermark, at, link, null);
  }

  /** A link that was never acknowledged may have the address now. */
  public boolean mayHaveLostItsLink(List<ShardGap> gaps) {
    return link != null
        && gaps.stream()
            .anyMatch(
                gap ->
                    watermark < gap.watermark()
                        && gap.covers(LinkAddress.shard(link), LinkAddress.position(link)));
  }

  /** {@code links} lacks the addresses whose links a cut has dropped. */
  public Alert shown(Map<Long, Link> links) {
    return new Alert(
        number,
        watch,
        a,
        b,
        watermark,
        at,
        link == null ? null : links.get(link),
        null,
        null,
        groups == null ? null : groups.now().group(),
        groups == null ? null : groups.now().size(),
        groups == null ? null : groups.was());
  }
}
