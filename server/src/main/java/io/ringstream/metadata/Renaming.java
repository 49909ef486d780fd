package io.ringstream.metadata;

import io.ringstream.service.Spelling;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;

/**
 * Says under which other names new links have an entity, because of the assets, the tokens' sites,
 * the realm table or the feature level. Equal renamings give equal answers, and are cheap to make
 * and to compare.
 */
public interface Renaming {
  /** Reads renamings from the metadata. The log formats know the rules, so they provide it. */
  interface Source {
    /**
     * What that metadata makes of names as logs have them, with the senders that have moved since
     * that time.
     */
    Renaming inForce(ClusterMetadata metadata, long sinceMillis);

    /**
     * The same for a watch, which may also gain patterns. A sender has moved if its token is new,
     * or it has first used one of the {@link Spellings}.
     */
    Renaming since(ClusterMetadata metadata, long millis);

    /** As {@link #since}, but an address gets a prefix only once some table has given it one. */
    Renaming forHolds(ClusterMetadata metadata, long millis);

    /**
     * What a change that cannot be refused must leave in the {@link Spellings}, so that {@link
     * #since} still knows of it later.
     */
    List<Spelling> spellingsOf(ClusterMetadata before, ClusterMetadata after);

    /** What one change of the assets, a site, a realm or the level makes of the names before it. */
    Renaming between(ClusterMetadata before, ClusterMetadata after);
  }

  /** True only if it renames nothing. */
  boolean isEmpty();

  /**
   * For each of those names and patterns that misses new links, the names that they have.
   *
   * @param beside an address that is among these with a site is not sought at other sites
   */
  SortedMap<String, List<String>> newNames(Collection<String> names, Collection<String> beside);

  /** How many names those would gain at sites, or {@code Long.MAX_VALUE} if nobody can tell. */
  long namesAtSites(Collection<String> names);

  /** The same renaming, for a list whose addresses without a site match at every site. */
  Renaming forAnySite();

  /** Whether a machine has left the assets, and that new name is only an address which it had. */
  boolean isInDoubt(String name, String next);

  /** Names that it may replace, among them some that a prefix or a pattern with that text fits. */
  Stream<String> examples(String text);
}
