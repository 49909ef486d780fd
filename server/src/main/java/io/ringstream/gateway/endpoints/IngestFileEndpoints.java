package io.ringstream.gateway.endpoints;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.api.AssetList;
import io.ringstream.api.Code;
import io.ringstream.api.MappingFile;
import io.ringstream.api.Refusal;
import io.ringstream.gateway.request.AdmittedRequest;
import io.ringstream.gateway.request.StrictDecoding;
import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.field.AssetCsv;
import io.ringstream.ingest.format.mapping.Mapping;
import io.ringstream.service.Author;
import io.ringstream.service.ClusterApi;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Lists, shows, stores and removes mappings and the list of assets. */
public record IngestFileEndpoints(ClusterApi cluster) {
  private static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9._-]{0,63}");

  /** Checking a file can take a good part of a second, which the event loop does not have. */
  private static final Executor ASIDE = Thread::startVirtualThread;

  public CompletableFuture<MappingFile.Names> mappings() {
    return files().refresh().thenApply(_ -> names());
  }

  public CompletableFuture<MappingFile> mapping(AdmittedRequest call) {
    String name = call.id();
    return files()
        .refresh()
        .thenApply(
            _ -> {
              Optional<BodyFormat> builtIn = BodyFormat.find(name);
              return builtIn
                  .flatMap(BodyFormat::mappingText)
                  .or(() -> files().mapping(name).map(Supplier::get))
                  .map(text -> new MappingFile(name, builtIn.isPresent(), text))
                  .orElseThrow(() -> Refusal.notFound("mapping " + name));
            });
  }

  public CompletableFuture<MappingFile> setMapping(AdmittedRequest call) {
    String name = ownName(call);
    String text = text(call, Mapping.MAX_BYTES);
    Author author = call.author();
    return CompletableFuture.runAsync(() -> Mapping.compile(text), ASIDE)
        .thenCompose(_ -> files().setMapping(name, text, author))
        .thenApply(_ -> new MappingFile(name, false, text));
  }

  public CompletableFuture<MappingFile.Names> removeMapping(AdmittedRequest call) {
    return files().setMapping(ownName(call), null, call.author()).thenApply(_ -> names());
  }

  public CompletableFuture<AssetList> assets() {
    return files()
        .refresh()
        .thenApplyAsync(
            _ ->
                files()
                    .assets()
                    .map(Supplier::get)
                    .map(AssetList::new)
                    .orElseThrow(() -> Refusal.notFound("list of assets")),
            ASIDE);
  }

  public CompletableFuture<AssetList.Size> setAssets(AdmittedRequest call) {
    String csv = text(call, AssetCsv.MAX_BYTES);
    Author author = call.author();
    return CompletableFuture.supplyAsync(
            () -> new AssetList.Size(AssetCsv.parse(csv).rows()), ASIDE)
        .thenCompose(size -> files().setAssets(csv, author).thenApply(_ -> size));
  }

  public CompletableFuture<AssetList.Size> removeAssets(AdmittedRequest call) {
    return files().setAssets(null, call.author()).thenApply(_ -> new AssetList.Size(0));
  }

  private MappingFile.Names names() {
    return new MappingFile.Names(
        BodyFormat.builtIn().stream()
            .filter(it -> it.mappingText().isPresent())
            .map(BodyFormat::toString)
            .toList(),
        files().mappingNames());
  }

  private ClusterApi.IngestFiles files() {
    return cluster.ingestFiles();
  }

  private static String ownName(AdmittedRequest call) {
    String name = call.id();
    if (!NAME.matcher(name).matches()) {
      throw StrictDecoding.invalid("id", "must be in lower case, with at most 64 characters");
    } else if (BodyFormat.find(name).isPresent()) {
      throw StrictDecoding.invalid(
          "id",
          "is that of a built-in format, which cannot be changed. Give your copy another name");
    }
    return name;
  }

  private static String text(AdmittedRequest call, int maxBytes) {
    if (call.body().heldBytes() > maxBytes) {
      throw new Refusal(Code.TOO_LARGE, "This file may have " + (maxBytes >> 10) + " KiB.");
    }
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(call.body().readAllBytes())).toString();
    } catch (IOException e) {
      throw StrictDecoding.invalid("body", "is not valid UTF-8, so save the file in that encoding");
    }
  }
}
