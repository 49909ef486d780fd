package io.ringstream.controller.protocol;

import io.ringstream.controller.protocol.ControllerMessages.Change;
import io.ringstream.metadata.JobRecord;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.platform.rpc.RpcRequest.Done;
import io.ringstream.service.Author;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests about the tags that cuts may spare though no link has them. */
public final class TagMessages {
  private TagMessages() {}

  public record ListKnownTags() implements RpcRequest<KnownTagList> {}

  public record SetKnownTags(List<String> tags, Author author) implements Change<KnownTagList> {}

  public record KnownTagList(List<String> tags) {}

  /**
   * What the stored links say about the tags that a running cut spares. Only the active
   * controller's own node sends it, so it needs no feature level.
   *
   * @param seen those that a link was found to have
   * @param missing the complaint about one that none has, if the cut would also drop a tagged link
   * @param jobsThrough the report says nothing of the links that a tagging after this job tags
   */
  public record ReportTagCheck(
      int cut, List<String> seen, @Nullable String missing, int jobsThrough)
      implements RpcRequest<Done> {
    /** The value of {@code jobsThrough} if no tagging can change the report. */
    public static final int FINAL = Integer.MAX_VALUE;

    public boolean covers(List<JobRecord> taggings) {
      return taggings.stream().allMatch(tagging -> tagging.number() <= jobsThrough);
    }
  }
}
