package io.ringstream.forest;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;

/**
 * Thins some bundles by what the atlas knows of their entities, and works out what they add to it.
 * First come the {@link #questions}, then {@link #thin} with their answers, and then the {@link
 * #notes}, which are true only once all the bundles are in the ring.
 */
public final class Anchoring {
  private static final int NONE = -1;

  private final List<Bundle> bundles;

  /** The labels of all the bundles, one after another, as they were before thinning. */
  private final long[] labels;

  /** For each label, its anchor in the atlas; after thinning, the one to note, if any. */
  private final long[] anchors;

  // A union-find of anchors, each of whose roots has the oldest of its set.
  private final long[] anchorOfSet;
  private final int[] parents;
  private int[] setOfAnchor = new int[1024];
  private int sets;

  public Anchoring(List<Bundle> bundles) {
    int count = bundles.stream().mapToInt(Bundle::labels).sum();
    this.bundles = bundles;
    this.labels = new long[2 * count];
    this.anchors = new long[count];
    this.anchorOfSet = new long[count];
    this.parents = new int[count];
    int at = 0;
    for (Bundle bundle : bundles) {
      System.arraycopy(bundle.labels, 0, labels, at, 2 * bundle.labelCount);
      at += 2 * bundle.labelCount;
    }
  }

  /** One for each sheet. */
  public List<byte[]> questions(Binding binding) {
    return bySheet(binding, _ -> true, Sheet.LABEL_BYTES, this::putLabel);
  }

  /** A sheet that did not answer has an empty answer, and its entities count as unknown. */
  public void thin(Binding binding, List<byte[]> answers) {
    ByteBuffer[] in = answers.stream().map(Sheet::wrap).toArray(ByteBuffer[]::new);
    int[] setOf = new int[anchors.length];
    for (int label = 0; label < anchors.length; label++) {
      ByteBuffer answer = in[sheetOf(label, binding)];
      anchors[label] = answer.hasRemaining() ? answer.getLong() : Sheet.UNKNOWN;
      setOf[label] = anchors[label] == Sheet.UNKNOWN ? NONE : setOf(anchors[label]);
    }
    int first = 0;
    for (Bundle bundle : bundles) {
      int count = bundle.labelCount;
      bundle.shed(redundant(bundle, setOf, first));
      first += count;
    }
    for (int label = 0; label < anchors.length; label++) {
      long oldest = anchorOfSet[root(setOf[label])];
      anchors[label] = oldest == anchors[label] ? Sheet.UNKNOWN : oldest;
    }
  }

  /** One for each sheet, of only the entities whose anchor is news to it. */
  public List<byte[]> notes(Binding binding) {
    return bySheet(
        binding,
        label -> anchors[label] != Sheet.UNKNOWN,
        Sheet.NOTE_BYTES,
        (out, label) -> putLabel(out, label).putLong(anchors[label]));
  }

  /** As in {@link Sieve#thin}, but sets have anchors, and the atlas learns of them only later. */
  private BitSet redundant(Bundle bundle, int[] setOf, int first) {
    var redundant = new BitSet(bundle.linkCount);
    for (int link = 0; link < bundle.linkCount; link++) {
      int src = first + bundle.ends[2 * link];
      int dst = first + bundle.ends[2 * link + 1];
      if (setOf[src] != NONE && setOf[dst] != NONE) {
        if (!join(root(setOf[src]), root(setOf[dst]))) {
          redundant.set(link);
        }
      } else {
        int known = Math.max(setOf[src], setOf[dst]);
        setOf[src] =
            known != NONE
                ? known
                : newSet(Address.byAge(bundle.firstAddress + bundle.offsets[link]) + 1);
        setOf[dst] = setOf[src];
      }
    }
    return redundant;
  }

  private int sheetOf(int label, Binding binding) {
    return binding.sheetOf(labels[2 * label]);
  }

  private ByteBuffer putLabel(ByteBuffer out, int label) {
    return out.putLong(labels[2 * label]).putLong(labels[2 * label + 1]);
  }

  private List<byte[]> bySheet(
      Binding binding, IntPredicate wanted, int bytesEach, ObjIntConsumer<ByteBuffer> put) {
    int[] counts = new int[binding.nodes().size()];
    for (int label = 0; label < anchors.length; label++) {
      counts[sheetOf(label, binding)] += wanted.test(label) ? 1 : 0;
    }
    ByteBuffer[] out =
        Arrays.stream(counts)
            .mapToObj(count -> Sheet.wrap(new byte[count * bytesEach]))
            .toArray(ByteBuffer[]::new);
    for (int label = 0; label < anchors.length; label++) {
      if (wanted.test(label)) {
        put.accept(out[sheetOf(label, binding)], label);
      }
    }
    return Stream.of(out).map(ByteBuffer::array).toList();
  }

  private int setOf(long anchor) {
    if (2 * sets > setOfAnchor.length) {
      setOfAnchor = new int[4 * setOfAnchor.length];
      for (int set = 0; set < sets; set++) {
        setOfAnchor[slotOf(anchorOfSet[set])] = set + 1;
      }
    }
    int slot = slotOf(anchor);
    if (setOfAnchor[slot] == 0) {
      setOfAnchor[slot] = newSet(anchor) + 1;
    }
    return setOfAnchor[slot] - 1;
  }

  private int slotOf(long anchor) {
    int mask = setOfAnchor.length - 1;
    int slot = (int) ((anchor * 0x9e3779b97f4a7c15L) >>> Integer.SIZE) & mask;
    while (setOfAnchor[slot] != 0 && anchorOfSet[setOfAnchor[slot] - 1] != anchor) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private int newSet(long anchor) {
    anchorOfSet[sets] = anchor;
    parents[sets] = sets;
    return sets++;
  }

  /** Of two roots. False if they are the same. */
  private boolean join(int a, int b) {
    if (anchorOfSet[a] < anchorOfSet[b]) {
      parents[b] = a;
    } else {
      parents[a] = b;
    }
    return a != b;
  }

  private int root(int set) {
    int at = set;
    while (parents[at] != at) {
      parents[at] = parents[parents[at]];
      at = parents[at];
    }
    return at;
  }
}
