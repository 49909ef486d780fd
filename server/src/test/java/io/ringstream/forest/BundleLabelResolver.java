package io.ringstream.forest;

import io.ringstream.model.Label;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Applies the retired stages to some bundles: it replaces each label with that of its set, and
 * drops the links whose ends are then equal. The caller looks up {@link #nextLookup} in the
 * directory and passes the result to {@link #accept}, until there is nothing more to look up. Then
 * it calls {@link #finish}.
 */
public final class BundleLabelResolver {
  private static final int PREFETCH_LABELS = 128;

  private final List<Bundle> bundles;
  private final LabelCache cache;
  private final int retired;

  /** The labels of all bundles, each as far as it has been followed. */
  private final long[] labels;

  private final long[] sizes;

  /** The places of the labels that are not yet known to be roots or new entities. */
  private int[] open;

  /** For each open label, its place in the lookup that is under way. */
  private int[] placeInLookup = {};

  public BundleLabelResolver(List<Bundle> bundles, LabelCache cache, int retired) {
    int count = bundles.stream().mapToInt(Bundle::labels).sum();
    this.bundles = bundles;
    this.cache = cache;
    this.retired = retired;
    this.labels = new long[2 * count];
    this.sizes = new long[count];
    this.open = IntStream.range(0, retired == 0 ? 0 : count).toArray();
    int at = 0;
    for (Bundle bundle : bundles) {
      System.arraycopy(bundle.labels, 0, labels, at, 2 * bundle.labelCount);
      at += 2 * bundle.labelCount;
    }
  }

  /** The distinct labels that the cache cannot resolve, two longs each. */
  public long[] nextLookup() {
    synchronized (cache) {
      if (cache.admits(retired)) {
        resolveFromCache();
      }
    }
    var distinct = new LabelSet(open.length);
    placeInLookup = new int[open.length];
    for (int i = 0; i < open.length; i++) {
      placeInLookup[i] = distinct.add(labels[2 * open[i]], labels[2 * open[i] + 1]);
    }
    return distinct.toArray();
  }

  public void accept(LabelLookupResults found) {
    synchronized (cache) {
      boolean caches = cache.admits(retired);
      int stillOpen = 0;
      for (int i = 0; i < open.length; i++) {
        if (found.isFound(placeInLookup[i]) && follow(open[i], found, placeInLookup[i], caches)) {
          open[stillOpen++] = open[i];
        }
      }
      open = Arrays.copyOf(open, stillOpen);
    }
  }

  /** Changes the bundles in place. */
  public void finish() {
    int first = 0;
    for (Bundle bundle : bundles) {
      int count = bundle.labelCount;
      System.arraycopy(labels, 2 * first, bundle.labels, 0, 2 * count);
      System.arraycopy(sizes, first, bundle.sizes, 0, count);
      bundle.shed(0, firstWithSameLabel(bundle));
      first += count;
    }
  }

  /** Returns true if the label has moved on to another, which must be looked up in turn. */
  private boolean follow(int place, LabelLookupResults found, int entry, boolean caches) {
    long high = labels[2 * place];
    long low = labels[2 * place + 1];
    if (found.isRoot(entry)) {
      sizes[place] = found.size(entry);
      if (caches) {
        cache.putRoot(high, low, sizes[place], retired);
      }
      return false;
    }
    Label parent = found.parent(entry);
    if (caches) {
      cache.putPointer(high, low, parent.high(), parent.low());
    }
    labels[2 * place] = parent.high();
    labels[2 * place + 1] = parent.low();
    return true;
  }

  private void resolveFromCache() {
    int stillOpen = 0;
    for (int from = 0; from < open.length; from += PREFETCH_LABELS) {
      int to = Math.min(open.length, from + PREFETCH_LABELS);
      cache.prefetch(labels, open, from, to);
      for (int i = from; i < to; i++) {
        long size = cache.follow(labels, open[i], retired);
        if (size == LabelCache.UNKNOWN) {
          open[stillOpen++] = open[i];
        } else {
          sizes[open[i]] = size;
        }
      }
    }
    open = Arrays.copyOf(open, stillOpen);
  }

  /** New entities were distinct before, so only the labels of sets can have become equal. */
  private static int[] firstWithSameLabel(Bundle bundle) {
    var sets = new LabelSet(bundle.labelCount);
    int[] firstOfSet = new int[bundle.labelCount];
    int[] sameAs = new int[bundle.labelCount];
    for (int label = 0; label < bundle.labelCount; label++) {
      sameAs[label] = label;
      if (bundle.sizes[label] != 0) {
        int known = sets.size();
        int set = sets.add(bundle.labels[2 * label], bundle.labels[2 * label + 1]);
        firstOfSet[set] = set == known ? label : firstOfSet[set];
        sameAs[label] = firstOfSet[set];
      }
    }
    return sameAs;
  }
}
