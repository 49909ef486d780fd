package io.ringstream.forest;

import io.ringstream.model.Label;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A group that was none at some earlier point. The controller stores these bytes.
 *
 * <pre>
 * group = id (16 bytes) | varint size | varint count | that many earlier groups | varint count | that many addresses
 * earlier group = id (16 bytes) | varint size
 * </pre>
 *
 * @param was the groups that its members were in at that point
 * @param links the addresses of some of its links since then
 */
public record ChangedGroup(Label id, long size, List<Earlier> was, List<Long> links) {
  public record Earlier(Label id, long size) {}

  public long added() {
    return size - was.stream().mapToLong(Earlier::size).sum();
  }

  public static List<ChangedGroup> decode(byte[] bytes) {
    var groups = new ArrayList<ChangedGroup>();
    for (var in = new VarintBuffer(ByteBuffer.wrap(bytes)); in.hasRemaining(); ) {
      var id = new Label(in.getLong(), in.getLong());
      long size = in.get();
      var was = new ArrayList<Earlier>();
      for (long left = in.get(); left > 0; left--) {
        was.add(new Earlier(new Label(in.getLong(), in.getLong()), in.get()));
      }
      var links = new ArrayList<Long>();
      for (long left = in.get(); left > 0; left--) {
        links.add(in.getAddress());
      }
      groups.add(new ChangedGroup(id, size, was, links));
    }
    return groups;
  }

  public static byte[] encode(List<ChangedGroup> groups) {
    var out = new VarintBuffer();
    for (ChangedGroup group : groups) {
      out.putLong(group.id.high()).putLong(group.id.low()).put(group.size).put(group.was.size());
      group.was.forEach(it -> out.putLong(it.id.high()).putLong(it.id.low()).put(it.size));
      out.put(group.links.size());
      group.links.forEach(out::putAddress);
    }
    return out.toArray();
  }
}
