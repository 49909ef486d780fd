package io.ringstream.harness.oracle;

/** What the contract promises, in the pieces that a history can show to be broken. */
public enum Promise {
  /** A reply has a status that the contract allows there, and the fields and headers it names. */
  WELL_FORMED_REPLIES,
  /** A batch that is sent until it gets a final reply is acknowledged, all of it. */
  BATCHES_ARE_ACKNOWLEDGED,
  /** Each reply to a batch gives the same watermark. */
  RETRIES_COUNT_ONCE,
  /** Nothing joins a watermark that a client has seen, and a batch that got 429 was not saved. */
  SEEN_WATERMARKS_ARE_CLOSED,
  /** An answer is fresh, unless it may be stale and says that it is. */
  FRESH_ANSWERS,
  /** No answer is below the {@code min_watermark} of its question. */
  MIN_WATERMARK,
  /** No answer is from before a cut that a client has seen done. */
  CUTS_ARE_FINAL,
  /** An accepted order is never lost, keeps its scope, and ends once and in one way. */
  ORDERS_ARE_STABLE,
  /** A job has a scope of its own and takes effect no earlier; cuts in the order of scopes. */
  ORDERS_TAKE_TURNS,
  /** {@code dropped} counts the links that this cut removed and no earlier one had. */
  DROPPED_IS_EXACT,
  /** {@code held} and {@code matched} count exactly the links that the contract names. */
  COUNTS_ARE_EXACT,
  /** A cut fails for its {@code max_dropped} if, and only if, it would drop more. */
  MAX_DROPPED,
  /** Setting a hold cancels every cut that has not taken effect, and the reply lists them. */
  HOLDS_CANCEL_CUTS,
  /** An answer describes exactly the graph at its watermark. */
  EXACT_ANSWERS,
  /** A group's id depends on its members alone, and no two groups at one watermark share one. */
  GROUP_IDS,
  /** Pages are full, of one watermark, and list each member once. */
  MEMBERS_ARE_COMPLETE,
  /** An alert names what its watch does, and is true at its watermark. */
  ALERTS_ARE_TRUE,
  /** Without targets, an alert has a stored link that names its name, until a cut drops that. */
  ALERTS_SHOW_REAL_LINKS,
  /** Alerts are numbered from 1 without gaps, and one that has been seen never changes or goes. */
  ALERTS_KEEP_THEIR_NUMBERS,
  /** A name that matches at the scope of a cut or mute, or at the end, has alerted. */
  ALERTS_ARE_NOT_LOST,
  /** A name alerts again only after a job has ended its match. */
  ALERTS_ARE_NOT_REPEATED,
  /** Pages of neighbours or links are of one watermark, and together have each true row once. */
  LISTINGS_ARE_COMPLETE,
  /** Each row of a reach has its fewest hops, and a complete reach leaves no entity out. */
  REACH_IS_EXACT,
  /** A search finds only entities that match, and a complete one finds them all. */
  SEARCH_IS_EXACT,
  /** No chain is shorter than one that is called shortest. */
  PATHS_ARE_SHORTEST,
  /** A path is stored links of the graph, in order, and visits no entity twice. */
  PATHS_ARE_REAL
}
