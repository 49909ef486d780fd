package io.ringstream.forest;

import io.ringstream.model.Label;

/**
 * An entity that a question asks about, as far as the stages so far know it.
 *
 * @param label the label of its set
 * @param id the smallest fingerprint in its set
 * @param size the size of its set, or 0 if no stage knows the entity
 * @param stage the newest stage that has the set; {@link #NONE} if the set is as it began
 * @param block the block by which the entity entered that stage; {@link #NONE} if the directory
 *     answered, which knows only the set
 * @param first the block at which the list of the set begins, as the set is at this watermark
 */
public record EntityLookup(Label label, Label id, long size, int stage, int block, int first) {
  public static final int NONE = -1;

  public static EntityLookup of(Label entity) {
    return new EntityLookup(entity, entity, 0, NONE, NONE, NONE);
  }

  /** Creates the lookup of a name's first set, for the directory and the ring to go on with. */
  public static EntityLookup ofFirstSet(NameRecord.FirstSet set) {
    return new EntityLookup(set.label(), set.label(), set.size(), NONE, NONE, NONE);
  }

  /** Creates the lookup of a label whose newest entry in the directory is that of a root. */
  public static EntityLookup ofRoot(Label root, LabelLookupResults entries, int entry) {
    return new EntityLookup(
        root,
        entries.id(entry, root),
        entries.size(entry),
        entries.stage(entry),
        NONE,
        entries.first(entry));
  }

  public boolean isKnown() {
    return size > 0;
  }

  public boolean isConnectedTo(EntityLookup other) {
    return isKnown() && label.equals(other.label);
  }
}
