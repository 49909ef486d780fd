package io.ringstream.query.base;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Lists;
import io.ringstream.forest.MemberAndPathReader.Hop;
import io.ringstream.forest.NameLookupResults;
import io.ringstream.forest.base.AddressPacking;
import io.ringstream.forest.base.Hook;
import io.ringstream.forest.base.TreeFile;
import io.ringstream.forest.file.ForestFileId.Kind;
import io.ringstream.model.Label;
import io.ringstream.model.LinkAddress;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.query.base.BaseReader.Gap;
import io.ringstream.query.base.BaseRequest.FindHooks;
import io.ringstream.query.base.BaseRequest.WalkCore;
import io.ringstream.query.base.BaseRequest.WalkedCore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the links by which a bulk build joined two names. It follows both names' {@link Hook}s,
 * round by round, until they meet or both reach the core. The hooks of that last round are on the
 * path, and each gap that they leave was closed in an earlier round.
 */
final class GapSplitter {
  private static final int NEVER = Integer.MAX_VALUE;
  private static final int MAX_VERTICES_PER_REQUEST = 256;

  private final BaseSource source;
  private final Map<Label, Hook> hooks = new HashMap<>();

  GapSplitter(BaseSource source) {
    this.source = source;
  }

  CompletableFuture<List<List<Hop>>> split(List<Gap> gaps) {
    return climb(gaps.stream().map(Climb::new).toList(), true);
  }

  /** Only a gap's own ends can be leaves. */
  private CompletableFuture<List<List<Hop>>> climb(List<Climb> climbs, boolean atStart) {
    List<Label> missing = climbs.stream().flatMap(Climb::advance).distinct().toList();
    return missing.isEmpty()
        ? Futures.all(climbs.stream().map(Climb::hops).toList())
        : load(missing, atStart).thenCompose(_ -> climb(climbs, false));
  }

  private CompletableFuture<Void> load(List<Label> vertices, boolean mayBeLeaves) {
    var reads = new ArrayList<CompletableFuture<Void>>();
    if (mayBeLeaves) {
      reads.add(source.lookUpNames(vertices).thenCompose(names -> loadLeaves(vertices, names)));
    }
    vertices.stream()
        .collect(groupingBy(at -> source.partitioner().ofLabel(at.low()), TreeMap::new, toList()))
        .forEach(
            (partition, all) -> {
              for (List<Label> some : Lists.partition(all, MAX_VERTICES_PER_REQUEST)) {
                reads.add(
                    source
                        .read(new FindHooks(source.file(partition, Kind.TREE), some))
                        .thenAccept(found -> found.hooks().forEach(this::remember)));
              }
            });
    return Futures.all(reads)
        .thenRun(
            () ->
                vertices.forEach(
                    at -> hooks.putIfAbsent(at, new Hook(at, NEVER, AddressPacking.NO_LINK, at))));
  }

  /** A leaf hooked on in round 0, and only its link says to what. */
  private CompletableFuture<Void> loadLeaves(List<Label> vertices, NameLookupResults names) {
    int[] leaves = IntStream.range(0, vertices.size()).filter(at -> names.depth(at) > 0).toArray();
    return source
        .fingerprintsAt(IntStream.of(leaves).mapToObj(at -> otherEnd(names.address(at))).toList())
        .thenAccept(
            parents -> {
              for (int i = 0; i < leaves.length; i++) {
                remember(
                    new Hook(vertices.get(leaves[i]), 0, names.address(leaves[i]), parents.get(i)));
              }
            });
  }

  private void remember(Hook hook) {
    hooks.put(hook.vertex(), hook);
  }

  private static long otherEnd(long address) {
    return LinkAddress.isDst(address) ? LinkAddress.linkOf(address) : LinkAddress.dstOf(address);
  }

  /** One end of a gap, on its way up. */
  private final class End {
    Label vertex;
    @Nullable Hook cameBy;

    End(Label vertex) {
      this.vertex = vertex;
    }

    Hook hook() {
      return requireNonNull(hooks.get(vertex));
    }

    Stream<Hop> hopIn(int round, boolean away) {
      return cameBy != null && cameBy.round() == round
          ? Stream.of(Hook.hop(cameBy.link(), away))
          : Stream.empty();
    }
  }

  private final class Climb {
    private final End from;
    private final End to;
    private final int maxHops;
    private int round;

    Climb(Gap gap) {
      from = new End(gap.from());
      to = new End(gap.to());
      maxHops = gap.maxHops();
    }

    /** Goes as far as it can, and returns the vertices whose hooks it needs next. */
    Stream<Label> advance() {
      while (round != Hook.CORE_ROUND && !from.vertex.equals(to.vertex)) {
        if (!hooks.containsKey(from.vertex) || !hooks.containsKey(to.vertex)) {
          return Stream.of(from.vertex, to.vertex).filter(vertex -> !hooks.containsKey(vertex));
        }
        End earlier = from.hook().round() <= to.hook().round() ? from : to;
        round = earlier.hook().round();
        if (round == NEVER) {
          throw new IllegalStateException("the base has those names in different groups");
        }
        if (round != Hook.CORE_ROUND) {
          earlier.cameBy = earlier.hook();
          earlier.vertex = earlier.cameBy.target();
        }
      }
      return Stream.empty();
    }

    CompletableFuture<List<Hop>> hops() {
      if (round != Hook.CORE_ROUND) {
        return completedFuture(
            Stream.concat(from.hopIn(round, true), to.hopIn(round, false)).limit(maxHops).toList());
      }
      var core = source.file(TreeFile.CORE_PARTITION, Kind.TREE);
      return source
          .read(new WalkCore(core, from.hook().coreRow(), to.hook().coreRow(), maxHops))
          .thenApply(WalkedCore::hops);
    }
  }
}
