package io.ringstream.metadata;

import io.ringstream.platform.codec.CborCodec;
import java.util.List;

/**
 * What the active controller sends a node that lacks its newest metadata. All nodes that lack the
 * same get the same bytes.
 *
 * @param source names the history that these versions belong to. Later changes fit only a copy that
 *     came from the same source. It is {@link #NO_SOURCE} if none will fit.
 * @param from the version that the changes start from, or {@link #WHOLE}
 * @param encoded the {@link Changes}, or else a {@link MetadataUpdate}
 */
public record MetadataNews(long source, long from, long version, byte[] encoded) {
  public static final long NO_SOURCE = 0;
  static final long WHOLE = 0;

  record Changes(List<MetadataChange> all) {}

  static MetadataNews whole(long source, MetadataUpdate update) {
    return new MetadataNews(source, WHOLE, update.metadata().version(), CborCodec.encode(update));
  }

  static MetadataNews between(long source, ClusterMetadata known, ClusterMetadata newest) {
    var changes = new Changes(MetadataChanges.between(known, newest));
    return new MetadataNews(source, known.version(), newest.version(), CborCodec.encode(changes));
  }

  boolean isWhole() {
    return from == WHOLE;
  }

  MetadataUpdate update() {
    return CborCodec.decode(encoded, MetadataUpdate.class);
  }

  List<MetadataChange> changes() {
    return CborCodec.decode(encoded, Changes.class).all();
  }
}
