package io.ringstream.forest.bulk;

/**
 * A kind of record that a task sends to later tasks. Records are a fixed number of longs.
 *
 * <p>A <i>vertex</i> is a name's fingerprint, low half first, and stands for that name and all that
 * have been hooked on to it. A <i>link</i> is a {@link LinkEnd}, at the record's first vertex. A
 * <i>ticket</i> says where a reply is to go; see {@link VertexBatch}.
 */
public enum Channel {
  /** vertex | link | the other end's vertex, which is pinned */
  SIGHTINGS(5),

  /** vertex | link. The link's other end may hook on to the vertex, which must therefore stay. */
  PINS(3),

  /** vertex | link | ticket of its weight. Every name, sorted. */
  NAMES(4),

  /** vertex | ticket | number of names | their smallest fingerprint. It asks for a label. */
  WEIGHTS(6),

  /** vertex | link | the other end's vertex */
  EDGES(5),

  /** ticket | link | the other end's ticket */
  WAITING_EDGES(3),

  /** vertex | link | ticket | the other end's vertex. It asks what becomes of the vertex. */
  OFFERS(6),

  /** Like {@link #OFFERS}, but sorted, and each with the link that its vertex has chosen. */
  CHOICES(6),

  /** ticket | the vertex that now stands for the ticket's */
  RENAMES(3),

  /** vertex | link | ticket of its weight. Every vertex that had an edge in the round, sorted. */
  VERTICES(4),

  /** vertex | link | round | the vertex that it hooked on to */
  HOOKS(6),

  /** ticket | the group's label, as a vertex | the group's size */
  LABELS(4),

  /** For each numbered anchor in turn, the tally of its set, as half a word. */
  TALLIES(3),

  /** The rows of the tree that the last round made, in order. */
  CORE_ROWS(3),

  /** the group's size as a key | its label, as a vertex | the name's link | its tree link */
  MEMBERS(5),

  /**
   * vertex | the other end's vertex | link | hour. From a destination's home on, the hour's high
   * half says how many pairs the source has.
   */
  PAIRS(6),

  /** vertex | the other end's vertex, which is an anchor | link | hour */
  ENTRIES(6),

  /** vertex. It has become an anchor. */
  ANCHORS(2),

  /** a link with the name at its end | the group's label, as a vertex | the group's size */
  ROWS(4);

  final int width;

  Channel(int width) {
    this.width = width;
  }

  public int recordBytes() {
    return width * Long.BYTES;
  }
}
