package prototype;

import static prototype.SortedRun.RECORD_LONGS;
import static prototype.SortedRun.VALUE_LONGS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Design H's put-if-absent at an entity's home. A record holds the entity's fixed label and the
 * link that introduced it. Lookups of different rounds may overlap, but claims must not: an entity
 * has to be counted in the first round that contains it.
 *
 * <pre>
 * claim = round | flushes when the entities were absent | q | q labels asked about | records
 * reply = a value for each record, zero if the claim won | a value for each label asked about
 * </pre>
 */
final class Homes {
  private static final int HEADER_LONGS = 3;

  private final DiskTable table;
  private final int nodes;
  private final Map<Long, List<Rpc.Request>> waiting = new HashMap<>();
  private long nextRound;

  Homes(Rpc rpc, TableService tables) {
    this.table = tables.table;
    this.nodes = rpc.nodes;
    rpc.on(Rpc.Kind.CLAIM, request -> tables.thread.execute(() -> arrive(request)));
  }

  private void arrive(Rpc.Request request) {
    waiting.computeIfAbsent(request.body()[0], _ -> new ArrayList<>()).add(request);
    while (waiting.getOrDefault(nextRound, List.of()).size() == nodes) {
      List<Rpc.Request> claims = waiting.remove(nextRound++);
      List<long[]> outcomes = claims.stream().map(claim -> apply(claim.body())).toList();
      for (int i = 0; i < nodes; i++) {
        long[] body = claims.get(i).body();
        long[] asked = Arrays.copyOfRange(body, HEADER_LONGS, firstRecord(body));
        long[] answers = asked.length == 0 ? asked : table.getAll(asked);
        claims.get(i).reply().accept(new Longs().add(outcomes.get(i)).add(answers).toArray());
      }
    }
  }

  private long[] apply(long[] claim) {
    var labels = new Longs();
    for (int at = firstRecord(claim); at < claim.length; at += RECORD_LONGS) {
      labels.add(claim[at], claim[at + 1]);
    }
    long[] present = table.getAll(labels.toArray(), claim[1]);
    for (int i = 0; i < labels.size / 2; i++) {
      if (present[VALUE_LONGS * i + 2] == 0) {
        table.put(claim, firstRecord(claim) + RECORD_LONGS * i);
      }
    }
    return present;
  }

  private static int firstRecord(long[] claim) {
    return HEADER_LONGS + 2 * (int) claim[2];
  }
}
