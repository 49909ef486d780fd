package io.ringstream.controller;

import com.google.common.collect.Maps;
import io.ringstream.api.Code;
import io.ringstream.api.MappingFile;
import io.ringstream.api.Refusal;
import io.ringstream.controller.protocol.IngestFileMessages.MetadataVersion;
import io.ringstream.controller.protocol.IngestFileMessages.NoteSpellings;
import io.ringstream.controller.protocol.IngestFileMessages.ReadMetadataVersion;
import io.ringstream.controller.protocol.IngestFileMessages.SetIngestFile;
import io.ringstream.controller.rename.NameDoubts;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.IngestFile;
import io.ringstream.metadata.Spellings;
import io.ringstream.platform.loop.LoopRpc;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Commits and audits the changes of mappings and assets. */
record IngestFileUpdater(Supplier<ActiveController> controller) {
  void serve(LoopRpc endpoint) {
    endpoint.serve(
        ReadMetadataVersion.class,
        _ -> controller.get().readMetadata(metadata -> new MetadataVersion(metadata.version())));
    endpoint.serve(SetIngestFile.class, this::set);
    endpoint.serve(NoteSpellings.class, this::note);
  }

  /** The watches follow in the same round. */
  private CompletableFuture<MetadataVersion> note(NoteSpellings ask) {
    ActiveController active = controller.get();
    return active.versionAfter(
        ActiveController.READER, next -> note(next, ask, active.watches().nowMillis()));
  }

  static void note(NextControllerState pendingState, NoteSpellings ask, long nowMillis) {
    Spellings known = Spellings.in(pendingState.metadata());
    Spellings all = known.with(ask.used(), nowMillis);
    if (!all.equals(known)) {
      pendingState.revise(all.storedIn(pendingState.metadata()));
    }
    NameDoubts.noteUnlisted(pendingState, all.unlisted(ask.used()), nowMillis);
  }

  private CompletableFuture<MetadataVersion> set(SetIngestFile ask) {
    return controller
        .get()
        .watches()
        .prepareRenaming(metadata -> metadata.withIngestFiles(after(metadata, ask)))
        .thenCompose(_ -> controller.get().versionAfter(ask.author(), next -> apply(next, ask)));
  }

  private void apply(NextControllerState pendingState, SetIngestFile ask) {
    Map<String, IngestFile> before = pendingState.metadata().naming().ingestFiles();
    Map<String, IngestFile> after = after(pendingState.metadata(), ask);
    if (after.equals(before)) {
      return;
    }
    requireRoom(after);
    controller
        .get()
        .watches()
        .renamings()
        .revise(pendingState, pendingState.metadata().withIngestFiles(after));
    boolean isAssets = ask.key().equals(IngestFile.ASSETS);
    String action = (isAssets ? "assets" : "mapping") + (ask.file() == null ? ".removed" : ".set");
    pendingState.audit().record(ask.author().name(), action, isAssets ? "assets" : ask.key(), "");
  }

  private static Map<String, IngestFile> after(ClusterMetadata metadata, SetIngestFile ask) {
    var files = new TreeMap<>(metadata.naming().ingestFiles());
    files.compute(ask.key(), (_, _) -> ask.file());
    return files;
  }

  private static void requireRoom(Map<String, IngestFile> files) {
    if (IngestFile.mappingsIn(files).size() > MappingFile.MAX_COUNT) {
      throw new Refusal(
          Code.CONFLICT,
          "A cluster may have " + MappingFile.MAX_COUNT + " mappings. Remove one first.");
    }
    long bytes =
        Maps.filterKeys(files, key -> !key.equals(IngestFile.SPELLINGS)).values().stream()
            .mapToLong(file -> file.zstd().length)
            .sum();
    if (bytes > IngestFile.MAX_TOTAL_BYTES) {
      throw new Refusal(
          Code.TOO_LARGE,
          "The assets and mappings may take %d KiB once compressed, and would take %d. Leave out the assets' oldest rows."
              .formatted(IngestFile.MAX_TOTAL_BYTES >> 10, Math.ceilDiv(bytes, 1024)));
    }
  }
}
