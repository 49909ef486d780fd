package io.ringstream.controller.protocol;

import io.ringstream.api.GraphExport;
import io.ringstream.controller.protocol.ControllerMessages.Change;
import io.ringstream.metadata.StoredExport;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.service.Author;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests to the controller about exports, from feature level 3 on. Each is idempotent. */
public final class ExportMessages {
  private ExportMessages() {}

  public record ListExports() implements RpcRequest<ExportList> {}

  public record StartExport(
      String id, String to, @Nullable String view, GraphExport.Format format, Author author)
      implements Change<ExportList> {}

  public record DeleteExport(String id, Author author) implements Change<ExportList> {}

  /** A compare-and-set. */
  public record AdvanceExport(StoredExport expected, StoredExport next)
      implements RpcRequest<ExportList> {}

  public record ExportList(List<StoredExport> all) {}
}
