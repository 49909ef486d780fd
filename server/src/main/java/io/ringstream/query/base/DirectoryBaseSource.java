package io.ringstream.query.base;

import com.google.common.collect.Streams;
import io.ringstream.api.Link;
import io.ringstream.directory.LabelLookupClient;
import io.ringstream.forest.DirectoryPartitioner;
import io.ringstream.forest.GroupMemberRange;
import io.ringstream.forest.NameLookupResults;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.metadata.ForestBase;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.model.Label;
import io.ringstream.model.NameHasher;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Reads a generation's base from the replicas of the directory.
 *
 * @param links fetches links in order. Of each, only the name at the address's end is used.
 */
public record DirectoryBaseSource(
    LabelLookupClient directory,
    ForestGeneration generation,
    Function<List<Long>, CompletableFuture<List<Link>>> links)
    implements BaseSource {
  /** A replica that is silent leaves time to ask another. */
  private static final long REPLICA_TIMEOUT_MILLIS = 1_500;

  @Override
  public DirectoryPartitioner partitioner() {
    return generation.directory().partitioning();
  }

  @Override
  public ForestFileId file(int partition, ForestFileId.Kind kind) {
    return ForestFileId.ofStage(generation.id(), partition, kind, ForestBase.STAGE);
  }

  @Override
  public <R> CompletableFuture<R> read(BaseRequest<R> request) {
    List<Integer> replicas = directory.replicas(generation, request.file().partition());
    return directory.endpoint().callAny(replicas, request, REPLICA_TIMEOUT_MILLIS);
  }

  @Override
  public CompletableFuture<NameLookupResults> lookUpNames(List<Label> fingerprints) {
    return directory.lookUpNames(
        generation.id(), Label.flatten(fingerprints), ForestBase.STAGE + 1);
  }

  @Override
  public CompletableFuture<List<Label>> fingerprintsAt(List<Long> addresses) {
    var hasher = new NameHasher(directory.metadataCache().metadata().key());
    return links
        .apply(addresses)
        .thenApply(
            fetched ->
                Streams.zip(
                        addresses.stream(),
                        fetched.stream(),
                        (end, link) -> hasher.of(new GroupMemberRange.Entity(end).nameIn(link)))
                    .toList());
  }
}
