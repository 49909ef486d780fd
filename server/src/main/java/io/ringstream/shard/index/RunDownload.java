package io.ringstream.shard.index;

import static java.util.Objects.requireNonNull;

import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.disk.DiskLedger.Priority;
import io.ringstream.platform.disk.DiskLedger.Reservation;
import io.ringstream.platform.disk.FileIo;
import io.ringstream.shard.index.IndexMessages.IndexFilePart;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One run on its way from another replica. */
final class RunDownload implements AutoCloseable {
  private final LinkIndex index;
  private final DiskLedger ledger;
  private final RunDraft draft;
  private final Queue<IndexLayer> layersLeft;
  private @Nullable Target target;
  private @Nullable RunVerifier verifier;
  private long offset;

  private record Target(FileChannel channel, Reservation room, long fileBytes) {}

  RunDownload(LinkIndex index, DiskLedger ledger, IndexRun offered) throws IOException {
    this.index = index;
    this.ledger = ledger;
    draft = index.startDraft(offered.withSerial(index.nextSerial()));
    layersLeft = new ArrayDeque<>(offered.layers());
  }

  /** Empty once all bytes are here. */
  Optional<IndexLayer> nextLayer() {
    return Optional.ofNullable(layersLeft.peek());
  }

  long nextOffset() {
    return offset;
  }

  void write(IndexFilePart part) throws IOException {
    if (target == null) {
      target =
          new Target(
              draft.createFile(layersLeft.element()),
              ledger
                  .tryReserve(Priority.BACKGROUND, part.fileBytes())
                  .orElseThrow(() -> new IOException("the disk is nearly full")),
              part.fileBytes());
    }
    if (index.isObsolete(draft.run()) || part.fileBytes() != target.fileBytes()) {
      throw new LinkIndex.Superseded();
    }
    FileIo.write(target.channel(), ByteBuffer.wrap(part.bytes()));
    offset += part.bytes().length;
    target.room().noteWritten(offset);
    if (offset == part.fileBytes()) {
      // Only the source knows that its later purges left the file as it was.
      IndexRunFile.raisePurgedThrough(
          requireNonNull(draft.results().get(layersLeft.element())), draft.run().purgedThrough());
      IndexRunWriter.sync(target.channel());
      target.room().close();
      target = null;
      offset = 0;
      layersLeft.remove();
    }
  }

  /** Verifies some more of the files. True once the run is in the index. */
  boolean verifyAndPublish() throws IOException {
    if (verifier == null) {
      verifier = new RunVerifier(draft.results().values());
    }
    boolean isSound = verifier.step();
    if (isSound) {
      index.publish(draft);
    }
    return isSound;
  }

  @Override
  public void close() {
    try (draft) {
      if (target != null) {
        target.room().close();
      }
      if (verifier != null) {
        verifier.close();
      }
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot close a file of the index", failure);
    }
  }
}
