package io.ringstream.controller.protocol;

import io.ringstream.controller.protocol.ControllerMessages.Change;
import io.ringstream.metadata.IngestFile;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.service.Author;
import io.ringstream.service.Spelling;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests about mappings and assets. Each is idempotent. */
public final class IngestFileMessages {
  private IngestFileMessages() {}

  /** Asks the controller to store a file, or to remove it if {@code file} is null. */
  public record SetIngestFile(String key, @Nullable IngestFile file, Author author)
      implements Change<MetadataVersion> {}

  /** Tells the controller of spellings that a batch is about to use. */
  public record NoteSpellings(List<Spelling> used) implements RpcRequest<MetadataVersion> {}

  /** Asks the controller for its newest version. */
  public record ReadMetadataVersion() implements RpcRequest<MetadataVersion> {}

  /** Asks any node to reply once it has that version. */
  public record AwaitMetadata(long version) implements RpcRequest<MetadataVersion> {}

  public record MetadataVersion(long version) {}
}
