package io.ringstream.forest;

import io.ringstream.forest.GroupMemberRange.Entity;
import io.ringstream.forest.GroupMemberRange.Inherited;
import io.ringstream.forest.GroupMemberRange.Run;
import io.ringstream.forest.GroupMemberRange.TreeLink;
import io.ringstream.forest.GroupMemberRange.WholeSet;
import io.ringstream.model.Label;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The bytes of member ranges, in replies and in cursors. Each is a number for its kind, and then
 * its fields in order: a label as 16 bytes, and the others as a {@link VarintBuffer} stores them.
 */
public final class MemberRangeCodec {
  private static final int ENTITY = 0;
  private static final int TREE_LINK = 1;
  private static final int INHERITED = 2;
  private static final int RUN = 3;
  private static final int WHOLE_SET = 4;

  private MemberRangeCodec() {}

  public static byte[] encode(List<GroupMemberRange> ranges) {
    var out = new VarintBuffer();
    for (GroupMemberRange range : ranges) {
      switch (range) {
        case Entity entity -> out.put(ENTITY).putAddress(entity.address());
        case TreeLink link -> out.put(TREE_LINK).putAddress(link.address());
        case Inherited set ->
            put(out.put(INHERITED), set.label()).put(set.size()).put(set.before());
        case Run run ->
            out.put(RUN).put(run.stage()).put(run.block()).put(run.skipped()).put(run.size());
        case WholeSet set ->
            put(out.put(WHOLE_SET), set.label())
                .put(set.inBase() ? 1 : 0)
                .put(set.skipped())
                .put(set.size());
      }
    }
    var bytes = ByteBuffer.allocate(out.position());
    out.drainTo(bytes);
    return bytes.array();
  }

  /** Reads to the end of the buffer. */
  public static List<GroupMemberRange> decode(ByteBuffer bytes) {
    var ranges = new ArrayList<GroupMemberRange>();
    for (var in = new VarintBuffer(bytes); in.hasRemaining(); ) {
      ranges.add(
          switch ((int) in.get()) {
            case ENTITY -> new Entity(in.getAddress());
            case TREE_LINK -> new TreeLink(in.getAddress());
            case INHERITED -> new Inherited(label(in), in.get(), (int) in.get());
            case RUN -> new Run((int) in.get(), (int) in.get(), (int) in.get(), in.get());
            case WHOLE_SET -> new WholeSet(label(in), in.get() == 1, in.get(), in.get());
            default -> throw new IllegalArgumentException("no member range");
          });
    }
    return ranges;
  }

  private static VarintBuffer put(VarintBuffer out, Label label) {
    return out.putLong(label.high()).putLong(label.low());
  }

  private static Label label(VarintBuffer in) {
    return new Label(in.getLong(), in.getLong());
  }
}
