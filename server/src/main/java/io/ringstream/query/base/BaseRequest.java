package io.ringstream.query.base;

import io.ringstream.forest.DirectoryPartitioner;
import io.ringstream.forest.MemberAndPathReader.Hop;
import io.ringstream.forest.base.GroupFile;
import io.ringstream.forest.base.Hook;
import io.ringstream.forest.base.TreeFile;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.PagedFile;
import io.ringstream.model.Label;
import io.ringstream.platform.rpc.RpcRequest;
import java.util.List;

/** A read of one file of a base, which any replica of its partition can answer. */
public sealed interface BaseRequest<R> extends RpcRequest<R> {
  ForestFileId file();

  R readFrom(PagedFile opened);

  /** See {@link GroupFile#members}. */
  record ListBaseMembers(ForestFileId file, Label group, long size, long skip, int count)
      implements BaseRequest<GroupFile.Members> {
    @Override
    public GroupFile.Members readFrom(PagedFile opened) {
      return new GroupFile(opened).members(group, size, skip, count);
    }
  }

  /** See {@link GroupFile#groups}. */
  record ListBaseGroups(
      ForestFileId file, int partitions, long minSize, long maxSize, long fromRow, int limit)
      implements BaseRequest<GroupFile.Listing> {
    @Override
    public GroupFile.Listing readFrom(PagedFile opened) {
      var homes = new DirectoryPartitioner(partitions);
      return new GroupFile(opened)
          .groups(minSize, maxSize, fromRow, limit, low -> homes.ofLabel(low) == file.partition());
    }
  }

  /** The reply leaves out the vertices that have no hook in the file. */
  record FindHooks(ForestFileId file, List<Label> vertices) implements BaseRequest<FoundHooks> {
    @Override
    public FoundHooks readFrom(PagedFile opened) {
      var tree = new TreeFile(opened);
      return new FoundHooks(vertices.stream().flatMap(at -> tree.hookOf(at).stream()).toList());
    }
  }

  /** The reply to {@link FindHooks}. */
  record FoundHooks(List<Hook> hooks) {}

  /** See {@link TreeFile#walkCore}. */
  record WalkCore(ForestFileId file, int fromRow, int toRow, int maxHops)
      implements BaseRequest<WalkedCore> {
    @Override
    public WalkedCore readFrom(PagedFile opened) {
      return new WalkedCore(new TreeFile(opened).walkCore(fromRow, toRow, maxHops));
    }
  }

  /** The reply to {@link WalkCore}. */
  record WalkedCore(List<Hop> hops) {}
}
