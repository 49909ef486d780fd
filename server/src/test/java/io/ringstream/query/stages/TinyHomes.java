package io.ringstream.query.stages;

import io.ringstream.api.Link;
import io.ringstream.forest.EntityLookup;
import io.ringstream.forest.NameRecord;
import io.ringstream.forest.NameRecord.FirstSet;
import io.ringstream.forest.WindowBundleBuilder;
import io.ringstream.model.Label;
import io.ringstream.model.LinkAddress;
import io.ringstream.model.NameHasher;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The plainest way to turn links into windows' bundles, with every name's record in one map. */
final class TinyHomes {
  /** So low that many names are too deep to be parents. */
  private static final int MAX_DEPTH = 4;

  final Map<Label, NameRecord> names = new HashMap<>();

  private final NameHasher hasher;
  private final UnaryOperator<EntityLookup> throughRetired;
  private final WindowBundleBuilder bundle = new WindowBundleBuilder();
  private final Random random = new Random(1);

  private record End(Label name, Label other, long address) {}

  TinyHomes(NameHasher hasher, UnaryOperator<EntityLookup> throughRetired) {
    this.hasher = hasher;
    this.throughRetired = throughRetired;
  }

  byte[] window(List<Link> links, long firstAddress, int era) {
    var ends = new ArrayList<End>();
    for (Link link : links) {
      long address = firstAddress + ends.size() / 2;
      ends.add(new End(hasher.of(link.src()), hasher.of(link.dst()), address));
      ends.add(new End(hasher.of(link.dst()), hasher.of(link.src()), LinkAddress.dstOf(address)));
    }
    var parentLinks = new HashSet<Long>();
    var growths = new LinkedHashMap<EntityLookup, List<NameRecord>>();
    for (NameRecord name : adoptChildren(ends, names, era, parentLinks)) {
      EntityLookup set = setOf(name.fingerprint());
      growths.computeIfAbsent(set, _ -> new ArrayList<>()).add(name);
      if (random.nextBoolean()) {
        record(name, new FirstSet(set.label(), set.stage() == EntityLookup.NONE ? set.size() : 0));
      }
    }
    growths.forEach(
        (set, grown) -> {
          Label smallest = smallest(grown);
          bundle.growth(
              add(set), smallest.high(), smallest.low(), addresses(grown), 0, grown.size());
        });
    for (End end : ends) {
      if (!names.containsKey(end.name())) {
        addPiece(end, ends, era, parentLinks);
      }
    }
    for (End end : ends) {
      if (!LinkAddress.isDst(end.address()) && !parentLinks.contains(end.address())) {
        bundle.join(add(setOf(end.name())), add(setOf(end.other())), end.address());
      }
    }
    return bundle.finish();
  }

  private void addPiece(End root, List<End> ends, int era, Set<Long> parentLinks) {
    var piece = new LinkedHashMap<Label, NameRecord>();
    piece.put(
        root.name(),
        new NameRecord(root.name(), era, root.address(), 0, new FirstSet(root.name(), 1)));
    adoptChildren(ends, piece, era, parentLinks);
    List<NameRecord> all = List.copyOf(piece.values());
    Label label = smallest(all);
    all.forEach(name -> record(name, new FirstSet(label, all.size())));
    bundle.piece(label.high(), label.low(), addresses(all), 0, all.size());
  }

  /** Adds all the new names that those parents lead to, and returns them. */
  private List<NameRecord> adoptChildren(
      List<End> ends, Map<Label, NameRecord> parents, int era, Set<Long> parentLinks) {
    var children = new ArrayList<NameRecord>();
    for (int before = -1; before < children.size(); ) {
      before = children.size();
      for (End end : ends) {
        NameRecord parent = parents.get(end.other());
        boolean isNew = !names.containsKey(end.name()) && !parents.containsKey(end.name());
        if (isNew && parent != null && parent.depth() < MAX_DEPTH) {
          children.add(
              new NameRecord(end.name(), era, end.address(), parent.depth() + 1, parent.set()));
          parents.put(end.name(), children.getLast());
          parentLinks.add(LinkAddress.linkOf(end.address()));
        }
      }
    }
    return children;
  }

  private void record(NameRecord name, FirstSet set) {
    names.put(
        name.fingerprint(),
        new NameRecord(name.fingerprint(), name.era(), name.address(), name.depth(), set));
  }

  private EntityLookup setOf(Label name) {
    return throughRetired.apply(EntityLookup.ofFirstSet(names.get(name).set()));
  }

  private int add(EntityLookup set) {
    return bundle.set(
        set.label().high(), set.label().low(), set.size(), set.id().high(), set.id().low());
  }

  static Label smallestOf(Stream<Label> labels) {
    return labels
        .min(Comparator.comparingLong(Label::high).thenComparingLong(Label::low))
        .orElseThrow();
  }

  private static Label smallest(List<NameRecord> names) {
    return smallestOf(names.stream().map(NameRecord::fingerprint));
  }

  private static long[] addresses(List<NameRecord> names) {
    return names.stream().mapToLong(NameRecord::address).toArray();
  }
}
