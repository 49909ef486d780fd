package io.ringstream.simulation;

import io.ringstream.api.Link;
import io.ringstream.model.Batch;
import io.ringstream.model.ChunkBuilder;
import io.ringstream.model.PackedChunk;
import io.ringstream.platform.fair.ClientKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Worms in 24 networks. Each link reaches a new host, from the network's first victim or from one
 * whose own link has been saved. So saved hosts are connected exactly if they share a network.
 */
final class WormScan {
  static final int LINKS_PER_ATTACK = 32;
  static final int NETWORKS = 24;

  /** It drops every seventh batch, which splits the groups. */
  static final String CUT = "sensor == 'old'";

  private static final int PRODUCERS = 40_000;

  private final SplittableRandom random;
  private final ChunkBuilder chunk = new ChunkBuilder();
  private final List<Attack> attacks = new ArrayList<>();
  private final List<List<Attack>> savedByNetwork = new ArrayList<>();
  private final int[] sequences = new int[PRODUCERS];
  private int batches;

  private record Attack(int attacker, int firstVictim, boolean isOld) {}

  record Pending(Batch batch, Runnable onSaved) {}

  WormScan(SplittableRandom random) {
    this.random = random;
    IntStream.range(0, NETWORKS).forEach(_ -> savedByNetwork.add(new ArrayList<>()));
  }

  static String name(int host) {
    return "host-" + Integer.toHexString(host * 0x9E3779B1);
  }

  int links() {
    return attacks.size() * LINKS_PER_ATTACK;
  }

  Pending next(int attackCount) {
    int network = random.nextInt(1 + random.nextInt(NETWORKS));
    boolean isOld = batches++ % 7 == 0;
    var added = new ArrayList<Attack>();
    for (int i = 0; i < attackCount; i++) {
      var attack =
          new Attack(
              random.nextBoolean() ? network : savedHost(network), NETWORKS + links(), isOld);
      attacks.add(attack);
      added.add(attack);
      for (int victim = 0; victim < LINKS_PER_ATTACK; victim++) {
        chunk.add(
            new Link(
                name(attack.attacker()),
                name(attack.firstVictim() + victim),
                Sensors.EPOCH,
                isOld ? "old" : "new",
                List.of()));
      }
    }
    int producer = random.nextInt(PRODUCERS);
    var origin = new Batch.Origin("producer-" + producer, sequences[producer]++, 0);
    return new Pending(
        new Batch(origin, new ClientKey("", ""), List.of(PackedChunk.of(chunk.take()))),
        () -> savedByNetwork.get(network).addAll(added));
  }

  boolean hasSaved(int network) {
    return !savedByNetwork.get(network).isEmpty();
  }

  /** Until the network has a saved link, it is the first victim. */
  int savedHost(int network) {
    List<Attack> saved = savedByNetwork.get(network);
    return saved.isEmpty()
        ? network
        : saved.get(random.nextInt(saved.size())).firstVictim() + random.nextInt(LINKS_PER_ATTACK);
  }

  /** For the earliest host of each group, the group's size. For every other host, 0. */
  int[] groupSizes(boolean isCut) {
    int[] roots = IntStream.range(0, NETWORKS + links()).toArray();
    int[] sizes = new int[roots.length];
    for (Attack attack : attacks) {
      if (!isCut || !attack.isOld()) {
        int root = roots[attack.attacker()];
        Arrays.fill(roots, attack.firstVictim(), attack.firstVictim() + LINKS_PER_ATTACK, root);
        sizes[root] = Math.max(1, sizes[root]) + LINKS_PER_ATTACK;
      }
    }
    return sizes;
  }
}
