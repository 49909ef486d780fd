package io.ringstream.forest.bulk;

import io.ringstream.forest.base.Hook;
import io.ringstream.forest.base.TreeFile;

/**
 * The last round, in one task's memory. The vertices that are left are the <i>core</i>. The task
 * joins them, replies to their weights with the groups' labels, and lays out their tree.
 */
final class CoreTask extends PartitionTask {
  static final int BYTES_PER_VERTEX =
      VertexBatch.BYTES_PER_VERTEX + Integer.BYTES + HeavyPathLayout.BYTES_PER_VERTEX;

  private final VertexBatch vertices;
  private final DisjointSets sets;
  private final Weights weights;
  private final HeavyPathLayout tree;

  /** the ticket's task | ticket | the number of its group's root */
  private final RecordSorter requests;

  private final long[] request = new long[3];
  private final RecordSender labels = context.newSender(Channel.LABELS);
  private final RecordSender hooks = context.newSender(Channel.HOOKS);
  private final RecordSender rows = context.newSender(Channel.CORE_ROWS);

  CoreTask(TaskContext context, int vertexCount) {
    super(context);
    vertices = new VertexBatch(context, vertexCount);
    sets = new DisjointSets(context, vertexCount);
    weights = new Weights(vertices);
    tree = new HeavyPathLayout(context, vertexCount, this::sendRow);
    requests =
        context.newSorter(
            request.length, new RecordSorter.Keys(1, 0, context.spec.partitions()), 2);
    collect(Channel.EDGES, this::addEdges);
    collect(Channel.WEIGHTS, this::addWeights);
  }

  @Override
  boolean advance() {
    if (!requests.hasRecord()) {
      return tree.advance();
    }
    int root = (int) requests.get(2);
    labels.send(
        (int) requests.get(0),
        requests.get(1),
        weights.smallestLow(root),
        weights.smallestHigh(root),
        weights.count(root));
    requests.advance();
    return true;
  }

  private void addEdges(long[] edges, int length) {
    int width = Channel.EDGES.width;
    int[] firsts = numbers(edges, 0, length, width);
    int[] seconds = numbers(edges, 3, length, width);
    for (int i = 0; i < firsts.length; i++) {
      if (sets.join(firsts[i], seconds[i])) {
        tree.add(firsts[i], edges[i * width + 2], seconds[i]);
      }
    }
  }

  private void addWeights(long[] records, int length) {
    int width = Channel.WEIGHTS.width;
    int at = 0;
    for (int number : numbers(records, 0, length, width)) {
      int root = sets.root(number);
      weights.add(root, records[at + 3], records[at + 4], records[at + 5]);
      request[0] = VertexBatch.taskOf(records[at + 2]);
      request[1] = records[at + 2];
      request[2] = root;
      requests.add(request, request.length);
      at += width;
    }
  }

  /** The numbers of the vertices that begin at that word of each record. */
  private int[] numbers(long[] records, int word, int length, int width) {
    vertices.prefetch(records, word + 1, length, width);
    int[] numbers = new int[length / width];
    for (int i = 0; i < numbers.length; i++) {
      numbers[i] = vertices.add(records[i * width + word], records[i * width + word + 1]);
    }
    return numbers;
  }

  private void sendRow(int vertex, int row, long link, int pathStart, int pathParent) {
    long low = vertices.low(vertex);
    hooks.send(context.home(low), low, vertices.high(vertex), link, Hook.CORE_ROUND, row, 0);
    rows.send(TreeFile.CORE_PARTITION, link, pathStart, pathParent);
  }
}
