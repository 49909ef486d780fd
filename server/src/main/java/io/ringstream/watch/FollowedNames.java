package io.ringstream.watch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.ringstream.model.search.PatternTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;

/**
 * The names that a watch has because it has others. They stay when it is set again, for as long as
 * those others do.
 *
 * @param pairs each is a name, a line break, and a name that follows from it
 */
public record FollowedNames(PackedNameList pairs) {
  public static FollowedNames of(Collection<Map.Entry<String, String>> pairs) {
    return new FollowedNames(
        PackedNameList.of(pairs.stream().map(it -> it.getKey() + "\n" + it.getValue()).toList()));
  }

  public static List<Map.Entry<String, String>> pairsIn(Map<String, List<String>> byOrigin) {
    return byOrigin.entrySet().stream()
        .flatMap(it -> it.getValue().stream().map(name -> Map.entry(it.getKey(), name)))
        .toList();
  }

  /** The most that {@link #bytes} can be for those pairs, worked out without making them. */
  public static long bytesOf(Map<String, List<String>> byOrigin) {
    long bytes = 0;
    for (var some : byOrigin.entrySet()) {
      long each = Utf8.encodedLength(some.getKey()) + 1L + Integer.BYTES;
      bytes += some.getValue().stream().mapToLong(name -> each + Utf8.encodedLength(name)).sum();
    }
    return bytes;
  }

  public Map<String, List<String>> byOrigin() {
    var names = new TreeMap<String, List<String>>();
    for (String pair : pairs.toList()) {
      String[] both = pair.split("\n", 2);
      names.computeIfAbsent(both[0], _ -> new ArrayList<>()).add(both[1]);
    }
    return names;
  }

  public Set<String> added() {
    return pairs.toList().stream()
        .map(pair -> pair.substring(pair.indexOf('\n') + 1))
        .collect(Collectors.toSet());
  }

  boolean contains(Map.Entry<String, String> pair) {
    return pairs.contains(pair.getKey() + "\n" + pair.getValue());
  }

  public int bytes() {
    return pairs.utf8().length + Integer.BYTES * pairs.size();
  }

  /** Its first pairs, which have about that many bytes at most. */
  public FollowedNames first(int bytes) {
    int count = Math.min(1, pairs.size());
    while (count < pairs.size() && pairs.ends()[count] + Integer.BYTES * count < bytes) {
      count++;
    }
    return new FollowedNames(PackedNameList.of(pairs.toList().subList(0, count)));
  }

  /**
   * These pairs, and one for each name whose pattern gives way to a new one that matches it too.
   * Otherwise the name would leave the watch, be found again, and alert twice.
   */
  FollowedNames passedTo(WatchLists next, WatchLists old) {
    if (!next.hasTargets() || !old.hasTargets()) {
      return this;
    }
    PackedNameList oldPatterns = ListPatterns.of(old).all();
    var all = new ArrayList<>(pairs.toList());
    List<String> orphans =
        all.stream()
            .map(pair -> pair.split("\n", 2))
            .filter(pair -> oldPatterns.contains(pair[0]) && isInNeither(pair[0], next))
            .map(pair -> pair[1])
            .toList();
    if (orphans.isEmpty()) {
      return this;
    }
    next.each().forEach(list -> all.addAll(adopted(orphans, list, oldPatterns)));
    return new FollowedNames(PackedNameList.of(all));
  }

  FollowedNames withoutOrigins(PackedNameList origins) {
    return new FollowedNames(
        PackedNameList.of(
            pairs.toList().stream()
                .filter(pair -> !origins.contains(pair.substring(0, pair.indexOf('\n'))))
                .toList()));
  }

  private static boolean isInNeither(String name, WatchLists lists) {
    return lists.each().stream().noneMatch(list -> list.contains(name));
  }

  static List<String> adopted(List<String> names, PackedNameList list, PackedNameList oldPatterns) {
    var patterns = new HashMap<Integer, String>();
    list.likePatterns()
        .filter(index -> !oldPatterns.contains(list.get(index)))
        .forEach(index -> patterns.put(index, list.get(index)));
    var table = new PatternTable(patterns);
    var adopted = new ArrayList<String>();
    for (String name : names) {
      var matching = new TreeSet<Integer>();
      byte[] bytes = name.getBytes(UTF_8);
      table.forEachMatch(bytes, 0, bytes.length, matching::add);
      if (!matching.isEmpty()) {
        adopted.add(list.get(matching.first()) + "\n" + name);
      }
    }
    return adopted;
  }

  /** Those lists with all that follows from their names. A name expires with its last origin. */
  WatchLists addTo(WatchLists lists) {
    FollowedNames own = lists.followed();
    PackedNameList all = own == null ? pairs : own.pairs().plus(pairs.toList());
    var used = new BitSet();
    Map<String, Long> expiries = reach(lists.a(), lists::expiry, all, used);
    PackedNameList a = lists.a().plus(expiries.keySet());
    PackedNameList b = lists.b();
    int addedTargets = lists.addedTargets();
    if (b != null) {
      int size = b.size();
      b = b.plus(reach(b, _ -> WatchLists.NEVER, all, used).keySet());
      addedTargets += b.size() - size;
    }
    long[] expiresMillis = null;
    if (lists.expiresMillis() != null) {
      expiresMillis = new long[a.size()];
      int[] earlier = a.indexesIn(lists.a());
      for (int i = 0; i < earlier.length; i++) {
        Long reached = expiries.get(a.get(i));
        expiresMillis[i] = reached == null ? lists.expiry(earlier[i]) : reached;
      }
    }
    return new WatchLists(
        a,
        b,
        lists.view(),
        lists.maxAlerts(),
        expiresMillis,
        used.isEmpty() ? null : new FollowedNames(all.only(used)),
        lists.addedNames() + a.size() - lists.a().size(),
        addedTargets,
        lists.groups(),
        lists.atAnySite());
  }

  /**
   * The origins in that list and the names that follow from them, each with its expiry. The pairs
   * stay packed, since as objects they would take twenty times the room.
   */
  private static Map<String, Long> reach(
      PackedNameList list, IntToLongFunction expiry, PackedNameList pairs, BitSet used) {
    var reached = new HashMap<String, Long>();
    for (String pair : pairs.toList()) {
      for (String name : pair.split("\n", 2)) {
        int index = reached.containsKey(name) ? -1 : list.indexOf(name);
        if (index >= 0) {
          reached.put(name, expiry.applyAsLong(index));
        }
      }
    }
    var open = new ArrayDeque<>(reached.keySet());
    while (!open.isEmpty()) {
      String origin = open.remove();
      long millis = reached.getOrDefault(origin, WatchLists.NEVER);
      String start = origin + "\n";
      for (int at = pairs.firstFrom(start);
          at < pairs.size() && pairs.get(at).startsWith(start);
          at++) {
        used.set(at);
        String name = pairs.get(at).substring(start.length());
        Long known = reached.get(name);
        if (known == null || known < millis) {
          reached.put(name, millis);
          open.add(name);
        }
      }
    }
    return reached;
  }
}
