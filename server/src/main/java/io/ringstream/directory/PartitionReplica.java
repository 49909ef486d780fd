package io.ringstream.directory;

import io.ringstream.control.Vitals;
import io.ringstream.directory.DirectoryMessages.Pages;
import io.ringstream.directory.DirectoryMessages.ReadPages;
import io.ringstream.forest.DamagedPage;
import io.ringstream.forest.ForestFileId;
import io.ringstream.forest.PagedFile;
import io.ringstream.forest.PagedFileWriter;
import io.ringstream.forest.RunMerge;
import io.ringstream.net.Endpoint;
import io.ringstream.plan.Generation;
import io.ringstream.plan.LayoutId;
import io.ringstream.plan.Plan;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one replica of a partition complete, merged and sound. It always fetches the first file
 * that it lacks, from whoever has it. That one rule retires a new stage, fills a new or wiped node,
 * brings an old disk up to date and replaces a damaged file.
 */
final class PartitionReplica {
  private static final long TICK_MILLIS = 100;
  private static final long FETCH_TIMEOUT_MILLIS = 5_000;
  private static final int MAX_FETCH_PAGES = 1024;
  private static final int MIN_FETCH_PAGES = 32;

  /** All replicas fetch a new stage at once. Their replies together take this much of its heap. */
  private static final int EXPORT_REPLY_PAGES = 16 * 1024;

  private static final int SCRUB_PAGES = 512;

  private final Endpoint endpoint;
  private final GenerationStore store;
  private final int partition;
  private final long scrubEveryMillis;
  private final BooleanSupplier mayGrow;
  private final Deque<ForestFileId> unscrubbed = new ArrayDeque<>();
  private Generation generation;
  private @Nullable Fetch fetch;
  private @Nullable RunMerge merge;
  private int failedFetches;
  private long scrubbedPages;
  private long nextScrubMillis;
  private boolean closed;

  PartitionReplica(
      Endpoint endpoint,
      GenerationStore store,
      Generation generation,
      int partition,
      Duration scrubEvery,
      BooleanSupplier mayGrow) {
    this.endpoint = endpoint;
    this.store = store;
    this.generation = generation;
    this.partition = partition;
    this.scrubEveryMillis = scrubEvery.toMillis();
    this.mayGrow = mayGrow;
    this.nextScrubMillis = endpoint.loop().nowMillis() + scrubEveryMillis;
    store.open(partition);
    endpoint.loop().execute(this::tick);
  }

  void update(Generation next) {
    generation = next;
    startFetch();
  }

  Vitals.Partition report() {
    return store.get(
        partition,
        files ->
            new Vitals.Partition(
                generation.id(),
                partition,
                files.completeStages(),
                files.bytes(),
                !mayGrow.getAsBoolean()));
  }

  void close() {
    closed = true;
    if (fetch != null) {
      fetch.close();
    }
    if (merge != null) {
      merge.close();
    }
    store.close(partition);
  }

  private void tick() {
    if (!closed) {
      startFetch();
      startMerge();
      scrub();
      endpoint.loop().after(TICK_MILLIS, this::tick);
    }
  }

  private void startFetch() {
    if (fetch != null || !mayGrow.getAsBoolean()) {
      return;
    }
    ForestFileId wanted = store.get(partition, PartitionStore::firstMissing);
    List<Integer> sources =
        wanted.from() < generation.directory().sealed() ? sources(wanted.from()) : List.of();
    if (!sources.isEmpty()) {
      fetch = new Fetch(sources.get(failedFetches % sources.size()), wanted);
      fetch.request();
    }
  }

  /** Only the host has a stage that is not yet retired. Later, only the replicas may have it. */
  private List<Integer> sources(int stage) {
    return stage >= generation.directory().retired()
        ? List.of(generation.ring().post(stage).host())
        : generation.directory().replicas(partition).stream()
            .filter(node -> node != endpoint.self())
            .toList();
  }

  private void startMerge() {
    Optional<PartitionStore.Merge> next =
        merge == null && mayGrow.getAsBoolean() ? store.beginMerge(partition) : Optional.empty();
    if (next.isPresent()) {
      var inputs = new ArrayList<PagedFile>();
      try {
        for (ForestFileId run : next.get().inputs()) {
          inputs.add(new PagedFile(path(run), run));
        }
        merge = new RunMerge(inputs, writer(next.get().output(), "merge"));
        continueMerge(merge, next.get().output());
      } catch (DamagedPage damage) {
        inputs.forEach(PagedFile::close);
        store.discard(damage);
        store.endMerge(partition);
      }
    }
  }

  private void continueMerge(RunMerge running, ForestFileId output) {
    if (closed) {
      return;
    }
    try {
      if (!running.step()) {
        endpoint.loop().execute(() -> continueMerge(running, output));
        return;
      }
      store.add(output);
    } catch (DamagedPage damage) {
      store.discard(damage);
    }
    running.close();
    store.endMerge(partition);
    merge = null;
  }

  private void scrub() {
    if (unscrubbed.isEmpty() && endpoint.loop().nowMillis() >= nextScrubMillis) {
      unscrubbed.addAll(store.get(partition, PartitionStore::files));
      nextScrubMillis = endpoint.loop().nowMillis() + scrubEveryMillis;
    }
    for (int budget = SCRUB_PAGES; budget > 0 && !unscrubbed.isEmpty(); ) {
      ForestFileId id = unscrubbed.element();
      int pages = 0;
      try (var file = new PagedFile(path(id), id)) {
        pages = file.readPages(scrubbedPages, budget).length / PagedFile.PAGE_BYTES;
      } catch (DamagedPage damage) {
        // The store ignores this for a file that a merge has replaced meanwhile.
        store.discard(damage);
      }
      budget -= pages + 1;
      scrubbedPages = pages == 0 ? 0 : scrubbedPages + pages;
      if (pages == 0) {
        unscrubbed.remove();
      }
    }
  }

  private Path path(ForestFileId file) {
    return store.get(partition, files -> files.path(file));
  }

  private PagedFileWriter writer(ForestFileId file, String purpose) {
    return new PagedFileWriter(path(file), file, purpose, PagedFileWriter.Durability.SYNCED);
  }

  /** Copies one file from one node. Files of one id may differ in bytes, so it never mixes two. */
  private final class Fetch {
    private final int source;
    private final @Nullable LayoutId export;
    private ForestFileId file;
    private @Nullable PagedFileWriter writer;
    private long pages;
    private long length;

    Fetch(int source, ForestFileId wanted) {
      this.source = source;
      this.file = wanted;
      this.export =
          wanted.from() >= generation.directory().retired() ? generation.layoutId() : null;
    }

    void request() {
      int replicas = Plan.COPIES * generation.directory().partitions().size();
      int maxPages =
          file.kind() == ForestFileId.Kind.RUN && export != null
              ? Math.clamp(EXPORT_REPLY_PAGES / replicas, MIN_FETCH_PAGES, MAX_FETCH_PAGES)
              : MAX_FETCH_PAGES;
      var request = new ReadPages(file, export, pages, maxPages);
      endpoint
          .loop()
          .when(
              endpoint.peers().call(source, request, FETCH_TIMEOUT_MILLIS),
              this::received,
              _ -> failed());
    }

    void close() {
      if (writer != null) {
        writer.close();
      }
      fetch = null;
    }

    private void received(Pages reply) {
      if (closed) {
        return;
      }
      if (!followsOn(reply)) {
        failed();
        return;
      }
      file = reply.file();
      length = reply.length();
      writer = writer == null ? writer(file, "fetch") : writer;
      writer.writePages(pages, reply.bytes(), reply.bytes().length);
      pages += reply.bytes().length / PagedFile.PAGE_BYTES;
      if (pages < length) {
        request();
        return;
      }
      writer.commit();
      store.add(file);
      close();
      startFetch();
    }

    private boolean followsOn(Pages reply) {
      try {
        PagedFile.verify(reply.file(), pages, reply.bytes());
      } catch (DamagedPage _) {
        return false;
      }
      return reply.bytes().length > 0
          && (pages == 0
              ? reply.file().contains(file)
              : reply.file().equals(file) && reply.length() == length);
    }

    /** The next tick tries the next source. */
    private void failed() {
      if (!closed) {
        failedFetches = (failedFetches + 1) & Integer.MAX_VALUE;
        close();
      }
    }
  }
}
