package prototype;

import java.nio.LongBuffer;
import java.util.Arrays;

/**
 * Design H's ring of labels. It is one stage that grows as far as it must, even beyond the budget,
 * which favours H: the excess is reported, but costs no time.
 *
 * <pre>
 * ring message = for each node: bundle of labels, whose infos count new members
 *                               | each label's smallest new member
 *                | questions' bundle
 * reply        = labels in use | answers
 * </pre>
 */
final class LabelBuilder {
  static final long BYTES_PER_LABEL = UnionFind.bytesOf(1) + Long.BYTES;

  private final Rpc rpc;
  private final UnionFind labels;
  private long[] smallestMember = new long[1_024];
  private long round;
  private long entities;
  private long joins;
  private long largest;

  LabelBuilder(Rpc rpc, long expectedEntities) {
    this.rpc = rpc;
    this.labels =
        new UnionFind(
            UnionFind.capacityOf(UnionFind.bytesOf(1) * (expectedEntities / 2 + 100_000)));
  }

  long[] pass(long[] message) {
    var in = LongBuffer.wrap(message);
    for (int node = 0; node < rpc.nodes; node++) {
      long[] hints = join(Bundle.read(in), in);
      rpc.tell(node, Rpc.Kind.HINTS, new Longs().add(round).add(hints).toArray());
    }
    round++;
    Bundle questions = Bundle.read(in);
    var reply = new Longs().add(labels.count()).add(entities, labels.count() - joins).add(largest);
    for (int block : labels.findAll(questions.labels(), questions.labelCount())) {
      if (block == UnionFind.NONE) {
        reply.add(0, 0);
      } else {
        reply.add(smallestMember[labels.root(block)], labels.size(labels.root(block)));
      }
    }
    return reply.toArray();
  }

  /** Returns a record for each label that is not its set's root, for the sender's hints. */
  private long[] join(Bundle bundle, LongBuffer smallestNewMembers) {
    int[] found = labels.findAll(bundle.labels(), bundle.labelCount());
    int firstNew = labels.count();
    for (int i = 0; i < found.length; i++) {
      if (found[i] == UnionFind.NONE) {
        found[i] = append(bundle.labels()[2 * i], bundle.labels()[2 * i + 1]);
      }
      int root = labels.root(found[i]);
      labels.grow(root, bundle.infos()[i]);
      entities += bundle.infos()[i];
      largest = Math.max(largest, labels.size(root));
      smallestMember[root] = Math.min(smallestMember[root], smallestNewMembers.get());
    }
    labels.enterFrom(firstNew);
    for (long link : bundle.links()) {
      union(labels.root(found[Bundle.src(link)]), labels.root(found[Bundle.dst(link)]));
    }
    Counter.BUILDER_LINKS.add(bundle.links().length);
    var hints = new Longs();
    for (int block : found) {
      int root = labels.root(block);
      if (root != block) {
        hints.add(labels.high(block), labels.low(block));
        hints.add(labels.high(root), labels.low(root)).add(1);
      }
    }
    return hints.toArray();
  }

  private int append(long high, long low) {
    if (labels.count() == labels.capacity()) {
      throw new IllegalStateException("The ring of labels is full");
    }
    int block = labels.append(high, low, 0);
    if (block == smallestMember.length) {
      smallestMember = Arrays.copyOf(smallestMember, 2 * block);
    }
    smallestMember[block] = Long.MAX_VALUE;
    return block;
  }

  private void union(int a, int b) {
    if (a != b) {
      int root = labels.smaller(a, b);
      int absorbed = a + b - root;
      labels.join(root, root, absorbed, absorbed, 0);
      smallestMember[root] = Math.min(smallestMember[a], smallestMember[b]);
      largest = Math.max(largest, labels.size(root));
      joins++;
    }
  }
}
