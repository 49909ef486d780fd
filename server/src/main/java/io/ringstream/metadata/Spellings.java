package io.ringstream.metadata;

import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.codec.StoredFormat;
import io.ringstream.service.Spelling;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;

/**
 * The ways in which requests have had their names spelled, beyond what their tokens state. Each is
 * noted before the first batch that uses it is saved, so that watches can follow it.
 */
@StoredFormat
public record Spellings(List<Use> uses) {
  public static final int MAX_USES = 512;
  public static final int MAX_USES_OF_A_SENDER = 64;

  public record Use(Spelling spelling, long sinceMillis) {}

  public static Spellings in(ClusterMetadata metadata) {
    IngestFile file = metadata.naming().ingestFiles().get(IngestFile.SPELLINGS);
    return file == null
        ? new Spellings(List.of())
        : CborCodec.decodeStored(file.bytes(), Spellings.class);
  }

  public ClusterMetadata storedIn(ClusterMetadata metadata) {
    var files = new TreeMap<>(metadata.naming().ingestFiles());
    files.put(IngestFile.SPELLINGS, IngestFile.of(CborCodec.encode(this)));
    return metadata.withIngestFiles(files);
  }

  /** With those that are new, as far as there is room. */
  public Spellings with(Collection<Spelling> used, long nowMillis) {
    Spellings next = this;
    for (Spelling spelling : used) {
      if (next.wouldAdd(spelling)) {
        var all = new ArrayList<>(next.uses);
        all.add(new Use(spelling, nowMillis));
        next = new Spellings(List.copyOf(all));
      }
    }
    return next;
  }

  /** As {@link #with}, but those that it has already count as first used at that time. */
  public Spellings renewing(Collection<Spelling> used, long millis) {
    return new Spellings(uses.stream().filter(use -> !used.contains(use.spelling())).toList())
        .with(used, millis);
  }

  public boolean wouldAdd(Spelling spelling) {
    boolean isOneOfFew =
        spelling.kind() == Spelling.Kind.TITLE || spelling.kind() == Spelling.Kind.UPGRADE;
    return lacks(spelling) && (isOneOfFew || hasRoomFor(spelling.sender()));
  }

  public List<Spelling> unlisted(List<Spelling> used) {
    return used.stream().filter(this::lacks).toList();
  }

  private boolean lacks(Spelling spelling) {
    return uses.stream().noneMatch(use -> use.spelling().equals(spelling));
  }

  public List<String> sendersWithoutRoom() {
    return uses.stream()
        .map(use -> use.spelling().sender())
        .distinct()
        .filter(sender -> !hasRoomFor(sender))
        .toList();
  }

  private boolean hasRoomFor(String sender) {
    return uses.size() < MAX_USES
        && uses.stream().filter(use -> use.spelling().sender().equals(sender)).count()
            < MAX_USES_OF_A_SENDER;
  }
}
