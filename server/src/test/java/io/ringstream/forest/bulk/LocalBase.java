package io.ringstream.forest.bulk;

import io.ringstream.forest.BloomFilterCache;
import io.ringstream.forest.DirectoryPartitioner;
import io.ringstream.forest.NameLookupResults;
import io.ringstream.forest.NameRun;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.PagedFile;
import io.ringstream.model.Label;
import io.ringstream.query.base.BaseRequest;
import io.ringstream.query.base.BaseSource;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Reads the files of a {@link LocalBuild}, and counts the round trips that a cluster would make.
 */
final class LocalBase implements BaseSource, AutoCloseable {
  int roundTrips;

  private final Path folder;
  private final TestGraph graph;
  private final BloomFilterCache filters = new BloomFilterCache(1 << 20);
  private final List<NameRun> names;
  private List<Runnable> requests = new ArrayList<>();

  LocalBase(Path folder, int partitions, TestGraph graph) {
    this.folder = folder;
    this.graph = graph;
    names =
        IntStream.range(0, partitions)
            .mapToObj(partition -> LocalBuild.fileId(partition, ForestFileId.Kind.NAMES))
            .map(id -> new NameRun(folder.resolve(id.exportName()), id, filters))
            .toList();
  }

  <T> T await(CompletableFuture<T> answer) {
    for (; !requests.isEmpty(); roundTrips++) {
      List<Runnable> sentTogether = requests;
      requests = new ArrayList<>();
      sentTogether.forEach(Runnable::run);
    }
    return answer.join();
  }

  @Override
  public DirectoryPartitioner partitioner() {
    return new DirectoryPartitioner(names.size());
  }

  @Override
  public ForestFileId file(int partition, ForestFileId.Kind kind) {
    return LocalBuild.fileId(partition, kind);
  }

  @Override
  public <R> CompletableFuture<R> read(BaseRequest<R> request) {
    return later(
        () -> {
          try (var file =
              new PagedFile(folder.resolve(request.file().exportName()), request.file())) {
            return request.readFrom(file);
          }
        });
  }

  @Override
  public CompletableFuture<NameLookupResults> lookUpNames(List<Label> fingerprints) {
    long[] flat = Label.flatten(fingerprints);
    var found = new NameLookupResults(fingerprints.size());
    int[][] places = partitioner().sortedPlaces(flat);
    for (int partition = 0; partition < places.length; partition++) {
      names.get(partition).lookUp(flat, places[partition], 1, found);
    }
    return later(() -> found);
  }

  @Override
  public CompletableFuture<List<Label>> fingerprintsAt(List<Long> addresses) {
    return addresses.isEmpty()
        ? CompletableFuture.completedFuture(List.of())
        : later(() -> addresses.stream().map(graph::nameAt).map(graph::fingerprint).toList());
  }

  @Override
  public void close() {
    names.forEach(NameRun::close);
    filters.close();
  }

  private <T> CompletableFuture<T> later(Supplier<T> reply) {
    return CompletableFuture.supplyAsync(reply, request -> requests.add(request));
  }
}
