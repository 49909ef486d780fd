package io.ringstream.build;

import io.ringstream.controller.protocol.BuildMessages.LinksRead;
import io.ringstream.controller.protocol.BuildMessages.TaskId;
import io.ringstream.forest.bulk.BuildSpec;
import io.ringstream.forest.bulk.HashedChunk;
import io.ringstream.forest.bulk.LinkTask;
import io.ringstream.forest.bulk.ShardPart;
import io.ringstream.forest.bulk.TaskOutput;
import io.ringstream.forest.bulk.TaskSummary;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.TableFold;
import io.ringstream.model.Label;
import io.ringstream.model.NameHasher;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.predicate.eval.Reach;
import io.ringstream.shard.read.GenerationLinks;
import io.ringstream.shard.store.PositionRange;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drives a task of the first step, which reads this node's replica of a shard, or a part of it. */
final class LinkTaskDriver implements TaskDriver {
  private static final Logger LOG = LoggerFactory.getLogger(LinkTaskDriver.class);
  private static final int MAX_SLICE_LINKS = 16_384;
  private static final int MEMORY_BYTES_PER_SLICE_LINK = 256;

  /** A guess. If more are refolded, more duplicates reach the next step. */
  private static final int EARLIER_LINKS_PER_REFOLDED = 256;

  private final TaskId id;
  private final ShardPart part;
  private final boolean readsAll;
  private final boolean readsOnlyChanges;
  private final int sliceLinks;
  private final GenerationLinks.Reader reader;
  private final Reach reach;
  private final NameHasher hasher;
  private final LinkTask task;
  private final SharedScan.Member scan;
  private LinksRead read;

  LinkTaskDriver(
      TaskId id,
      BuildSpec spec,
      int splits,
      @Nullable TableFold fold,
      Reach reach,
      Label key,
      GenerationLinks.Reader reader,
      SharedScan.Member scan,
      TaskOutput output) {
    this.id = id;
    this.scan = scan;
    this.part = ShardPart.of(spec, splits, id.task());
    this.readsAll = splits == 0;
    this.readsOnlyChanges = fold != null && fold.earlier() != null;
    this.read = new LinksRead(part.from(), 0, JobMatchCounts.NONE);
    this.sliceLinks =
        Math.clamp(spec.memoryBytes() / MEMORY_BYTES_PER_SLICE_LINK, 1, MAX_SLICE_LINKS);
    this.reader = reader;
    this.reach = reach;
    this.hasher = new NameHasher(key);
    this.task = LinkTask.create(spec, part, expectedLinks(part, fold), output);
  }

  private static long expectedLinks(ShardPart part, @Nullable TableFold fold) {
    long firstNew = fold == null ? 0 : fold.firstNew(part.shard());
    long earlier = Math.clamp(firstNew - part.from(), 0, part.length());
    return part.length() - earlier + Math.ceilDiv(earlier, EARLIER_LINKS_PER_REFOLDED);
  }

  @Override
  public TaskDriver.Outcome advance() {
    if (read.position() == part.to()) {
      return task.finishSome() ? TaskDriver.Outcome.WORKED : TaskDriver.Outcome.DONE;
    }
    if (scan.mustWait()) {
      return TaskDriver.Outcome.WAITING;
    }
    GenerationLinks.Totals slice;
    try {
      slice =
          reader
              .read(
                  id.generation(),
                  part.shard(),
                  new PositionRange(read.position(), part.to()),
                  sliceLinks,
                  reach)
              .filterInto(
                  (chunk, rows, positions) ->
                      task.add(new HashedChunk(chunk, positions, hasher), rows));
    } catch (RpcException _) {
      // A replica declines before it passes on any link of the slice.
      scan.stalled();
      return TaskDriver.Outcome.STALLED;
    }
    read =
        new LinksRead(
            slice.reached(), read.links() + slice.links(), read.counts().plus(slice.counts()));
    scan.reached(read.position());
    return TaskDriver.Outcome.WORKED;
  }

  @Override
  public long restMillis() {
    return scan.restMillis();
  }

  @Override
  public TaskSummary finish() {
    if (readsOnlyChanges) {
      LOG.info(
          "The build of generation {} has read what has changed in shard {} since the last table of pairs",
          id.generation(),
          part.shard());
    } else if (!ForestGeneration.isOfView(id.generation())) {
      // The fault tests take this line as proof that the shard's own links were read.
      LOG.info(
          "The build of generation {} has read {} of shard {}, and kept {} links",
          id.generation(),
          readsAll ? "all" : "a part",
          part.shard(),
          read.links());
    }
    return task.finish();
  }

  @Override
  public LinksRead read() {
    return read;
  }

  @Override
  public void close() {
    scan.leave();
    task.close();
  }
}
