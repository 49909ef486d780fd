package io.ringstream.directory;

import io.ringstream.directory.DirectoryMessages.Pages;
import io.ringstream.directory.DirectoryMessages.ReadPages;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.PagedFile;
import io.ringstream.metadata.DirectoryAssignment;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.TransferPace;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Sends the files of a new base at the node's {@link TransferPace}, and all others at once. */
record BaseCopyPace(
    EventLoop loop,
    MetadataCache metadataCache,
    Function<ReadPages, CompletableFuture<Pages>> reader) {
  CompletableFuture<Pages> read(ReadPages request) {
    if (request.export() == null || !awaitsBase(request.file())) {
      return reader.apply(request);
    }
    TransferPace pace = loop.transferPace();
    int pages =
        Math.min(request.maxPages(), pace.replyBytes(loop.nowMillis()) / PagedFile.PAGE_BYTES);
    return reader
        .apply(new ReadPages(request.file(), request.export(), request.firstPage(), pages))
        .thenCompose(reply -> pace.release(loop, reply, reply.bytes().length));
  }

  private boolean awaitsBase(ForestFileId file) {
    return metadataCache
        .metadata()
        .forests()
        .generation(file.generation())
        .map(ForestGeneration::directory)
        .filter(DirectoryAssignment::awaitsBase)
        .isPresent();
  }
}
