package io.ringstream.admin;

import io.ringstream.api.SenderFact;
import io.ringstream.api.Token;
import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.protocol.IngestFileMessages.AwaitMetadata;
import io.ringstream.controller.protocol.IngestFileMessages.MetadataVersion;
import io.ringstream.controller.protocol.IngestFileMessages.NoteSpellings;
import io.ringstream.controller.protocol.IngestFileMessages.ReadMetadataVersion;
import io.ringstream.controller.protocol.IngestFileMessages.SetIngestFile;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.IngestFile;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.Spellings;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.SharedRead;
import io.ringstream.service.Author;
import io.ringstream.service.ClusterApi;
import io.ringstream.service.Mishap;
import io.ringstream.service.Spelling;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Knows the mappings and assets, and sends changes of them to the controller. Any thread may call.
 */
public final class IngestFileService implements ClusterApi.IngestFiles {

  private static final long TIMEOUT_MILLIS = 2_500;
  private static final long AWAIT_MILLIS = 1_500;

  private final WaitingSenders waiting = new WaitingSenders();
  private final LoopRpc endpoint;
  private final MetadataCache metadataCache;
  private final ControllerClient controller;
  private final SharedRead<MetadataVersion> newestVersion;

  public IngestFileService(
      LoopRpc endpoint, MetadataCache metadataCache, ControllerClient controller) {
    this.endpoint = endpoint;
    this.metadataCache = metadataCache;
    this.controller = controller;
    this.newestVersion =
        new SharedRead<>(
            endpoint.loop(), () -> controller.call(new ReadMetadataVersion(), TIMEOUT_MILLIS));
    // Nodes of 0.3.1 ask this of every other.
    endpoint.serve(AwaitMetadata.class, ask -> await(ask.version()));
  }

  @Override
  public Optional<Supplier<String>> mapping(String name) {
    return Optional.ofNullable(IngestFile.isMapping(name) ? files().get(name) : null);
  }

  @Override
  public List<String> mappingNames() {
    return List.copyOf(IngestFile.mappingsIn(files()).keySet());
  }

  @Override
  public Optional<Supplier<String>> assets() {
    return Optional.ofNullable(files().get(IngestFile.ASSETS));
  }

  @Override
  public Optional<Token> token(String name) {
    return metadataCache.metadata().access().tokens().named(name);
  }

  @Override
  public void noteMissing(String token, SenderFact fact) {
    token(token).ifPresent(it -> waiting.note(it, fact, endpoint.loop().nowMillis()));
  }

  @Override
  public void noteMishap(String token, Mishap mishap, String example) {
    token(token).ifPresent(it -> waiting.note(it, mishap, example, endpoint.loop().nowMillis()));
  }

  @Override
  public CompletableFuture<?> noteSpellings(List<Spelling> used) {
    ClusterMetadata metadata = metadataCache.metadata();
    Spellings known = Spellings.in(metadata);
    return known.unlisted(used).stream()
            .anyMatch(
                it ->
                    known.wouldAdd(it)
                        || (metadata.featureLevel() >= FeatureLevels.FOURTH
                            && metadata.retention().trustsNamesFrom(it.sender())))
        ? controller.call(new NoteSpellings(used), TIMEOUT_MILLIS)
        : CompletableFuture.completedFuture(true);
  }

  /** What the status should say of the records that this node refuses or cannot read. */
  public List<String> warnings() {
    ClusterMetadata metadata = metadataCache.latest();
    return metadata == null
        ? List.of()
        : waiting.warnings(metadata.access().tokens(), endpoint.loop().nowMillis());
  }

  @Override
  public CompletableFuture<?> refresh() {
    return newestVersion.get().thenCompose(newest -> await(newest.version()));
  }

  @Override
  public CompletableFuture<?> setMapping(String name, @Nullable String text, Author author) {
    return set(name, text, author);
  }

  @Override
  public CompletableFuture<?> setAssets(@Nullable String csv, Author author) {
    return set(IngestFile.ASSETS, csv, author);
  }

  private CompletableFuture<?> set(String key, @Nullable String text, Author author) {
    var change = new SetIngestFile(key, text == null ? null : IngestFile.of(text), author);
    return controller
        .call(change, TIMEOUT_MILLIS)
        .thenCompose(made -> endpoint.loop().submit(() -> await(made.version())));
  }

  private CompletableFuture<MetadataVersion> await(long version) {
    EventLoop loop = endpoint.loop();
    return metadataCache
        .await(version, loop, loop.nowMillis() + AWAIT_MILLIS)
        .thenApply(known -> new MetadataVersion(known.version()));
  }

  private Map<String, IngestFile> files() {
    return metadataCache.metadata().naming().ingestFiles();
  }
}
