package io.ringstream.query.base;

import io.ringstream.forest.DirectoryPartitioner;
import io.ringstream.forest.NameLookupResults;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.model.Label;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Where a {@link BaseReader} gets one base's files, and the links that they name. */
public interface BaseSource {
  DirectoryPartitioner partitioner();

  ForestFileId file(int partition, ForestFileId.Kind kind);

  <R> CompletableFuture<R> read(BaseRequest<R> request);

  CompletableFuture<NameLookupResults> lookUpNames(List<Label> fingerprints);

  /** The fingerprints of the names at those ends of links, in the same order. */
  CompletableFuture<List<Label>> fingerprintsAt(List<Long> addresses);
}
