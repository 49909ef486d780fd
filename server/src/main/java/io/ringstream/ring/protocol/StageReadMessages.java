package io.ringstream.ring.protocol;

import io.ringstream.forest.GroupMemberRange;
import io.ringstream.forest.MemberAndPathReader;
import io.ringstream.forest.MemberRangeCodec;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.ring.protocol.RingMessages.StageRef;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The reads that members and paths make. A request has many parts, and its reply has a result for
 * each. If its stage is retired, the parts may be in any retired stages of that stage's partition.
 */
public final class StageReadMessages {
  private StageReadMessages() {}

  /** A part of a request. Those of one stage are consecutive. */
  public interface InStage {
    int stage();
  }

  /** See {@link MemberAndPathReader#listMembers}. */
  public record ListMembers(StageRef stage, List<ListMembers.Part> runs, boolean withTreeLinks)
      implements RpcRequest<ListedMembers> {
    /** A run, and how many of its members are wanted. */
    public record Part(GroupMemberRange.Run run, long limit) implements InStage {
      @Override
      public int stage() {
        return run.stage();
      }
    }
  }

  /** See {@link MemberAndPathReader#listPieces}. */
  public record ListPieces(StageRef stage, List<ListPieces.Part> pieces, boolean withTreeLinks)
      implements RpcRequest<ListedMembers> {
    /** A piece, and the stage in which it began. */
    public record Part(int stage, MemberAndPathReader.WantedPiece wanted) implements InStage {}
  }

  /** For each part, its member ranges as {@link MemberRangeCodec} writes them. */
  public record ListedMembers(List<byte[]> encoded) {
    public List<List<GroupMemberRange>> runs() {
      return encoded.stream().map(ByteBuffer::wrap).map(MemberRangeCodec::decode).toList();
    }
  }

  /** See {@link MemberAndPathReader#path}. */
  public record FindPath(StageRef stage, List<FindPath.Part> ways)
      implements RpcRequest<FoundPath> {
    /** The way between two blocks. */
    public record Part(int stage, int from, int to, int limit) implements InStage {}
  }

  public record FoundPath(List<List<MemberAndPathReader.Hop>> hops) {}
}
