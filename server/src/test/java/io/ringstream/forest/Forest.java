package io.ringstream.forest;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.ringstream.api.Link;
import io.ringstream.forest.journal.StageJournal;
import io.ringstream.model.Label;
import io.ringstream.model.LinkAddress;
import io.ringstream.model.NameHasher;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A whole ring on one thread: stages in a row, with a new one whenever the last is sealed. */
public final class Forest implements AutoCloseable {
  public static final Label KEY = new Label(7, 11);

  private final FileSystem disk = Jimfs.newFileSystem(Configuration.unix());
  private final int capacity;
  private final List<Stage> stages = new ArrayList<>();
  private final List<StageJournal> journals = new ArrayList<>();
  private final List<Link> stored = new ArrayList<>();
  private final Map<Label, Long> addresses = new HashMap<>();
  private final WindowBundleBuilder window = new WindowBundleBuilder();
  private int builderBlocks;

  public Forest(int capacity) {
    this.capacity = capacity;
    open();
  }

  public static Link link(int src, int dst) {
    return new Link(name(src), name(dst), Instant.EPOCH, "", List.of());
  }

  public static List<Link> randomLinks(RandomGenerator random, int entities, int count) {
    return Stream.generate(() -> link(random.nextInt(entities), random.nextInt(entities)))
        .limit(count)
        .toList();
  }

  public static String name(int entity) {
    return "host:" + entity;
  }

  public Path file(int stage) {
    return disk.getPath("/" + stage + ".journal");
  }

  public Stage stage(int index) {
    return stages.get(index);
  }

  public StageJournal journal(int stage) {
    return journals.get(stage);
  }

  public void add(List<Link> links) {
    links.forEach(this::add);
  }

  /** Sends a link round as a window of its own, in which each new name is a piece. */
  private void add(Link link) {
    if (builderBlocks + 2 > capacity) {
      stages.getLast().seal();
      open();
    }
    long address = LinkAddress.of(3, stored.size());
    stored.add(link);
    window.join(setOf(link.src(), address), setOf(link.dst(), LinkAddress.dstOf(address)), address);
    byte[] encoded = window.finish();
    for (Stage stage : stages) {
      encoded = stage.passWindow(encoded).orElse(encoded);
    }
    builderBlocks =
        Math.max(builderBlocks, 1 + Math.max(sight(link.src()).block(), sight(link.dst()).block()));
  }

  private int setOf(String name, long address) {
    Label label = new NameHasher(KEY).of(name);
    if (addresses.putIfAbsent(label, address) == null) {
      window.piece(label.high(), label.low(), new long[] {address}, 0, 1);
    }
    return window.set(label.high(), label.low(), 1, label.high(), label.low());
  }

  List<StageStats> allStats() {
    return stages.stream().map(Stage::stats).toList();
  }

  public EntityLookup sight(String entity) {
    EntityLookup entityLookup = EntityLookup.of(new NameHasher(KEY).of(entity));
    for (Stage stage : stages) {
      entityLookup = stage.pass(entityLookup);
    }
    return entityLookup;
  }

  /** The members as they were when the entity was sighted, worked out a page at a time. */
  public List<String> members(EntityLookup seen, int page) {
    List<GroupMemberRange> rest =
        List.of(new GroupMemberRange.Run(seen.stage(), seen.first(), seen.size()));
    var names = new ArrayList<String>();
    while (!rest.isEmpty()) {
      rest = expand(rest, page);
      int listed = (int) rest.stream().takeWhile(GroupMemberRange.Entity.class::isInstance).count();
      assertThat(listed).isEqualTo(Math.min(page, seen.size() - names.size()));
      for (GroupMemberRange memberRange : rest.subList(0, listed)) {
        long address = ((GroupMemberRange.Entity) memberRange).address();
        names.add(LinkAddress.isDst(address) ? linkAt(address).dst() : linkAt(address).src());
      }
      rest = rest.subList(listed, rest.size());
    }
    return names;
  }

  /** The entities on the way between two connected ones, after the first. */
  public List<String> way(String from, String to) {
    var way = new ArrayList<String>();
    String at = from;
    for (MemberAndPathReader.Hop hop :
        from.equals(to) ? List.<MemberAndPathReader.Hop>of() : hops(from, to, Integer.MAX_VALUE)) {
      Link link = linkAt(hop.address());
      way.addAll(way(at, hop.forward() ? link.src() : link.dst()));
      at = hop.forward() ? link.dst() : link.src();
      way.add(at);
    }
    if (!at.equals(to)) {
      way.addAll(way(at, to));
    }
    return way;
  }

  /** The tree links between two entities in the stage that joined them. */
  List<MemberAndPathReader.Hop> hops(String from, String to, int limit) {
    EntityLookup one = EntityLookup.of(new NameHasher(KEY).of(from));
    EntityLookup other = EntityLookup.of(new NameHasher(KEY).of(to));
    for (Stage stage : stages) {
      one = stage.pass(one);
      other = stage.pass(other);
      if (one.isConnectedTo(other)) {
        return stage.reader().path(one.block(), other.block(), limit);
      }
    }
    throw new AssertionError(from + " and " + to + " are not connected");
  }

  private List<GroupMemberRange> expand(List<GroupMemberRange> memberRanges, long limit) {
    var expanded = new ArrayList<GroupMemberRange>();
    long members = 0;
    for (GroupMemberRange memberRange : memberRanges) {
      long left = limit - members;
      members += memberRange.size();
      switch (memberRange) {
        case GroupMemberRange.Run run when left > 0 ->
            expanded.addAll(
                expand(stage(run.stage()).reader().listMembers(run, left, false), left));
        case GroupMemberRange.Inherited set when left > 0 && set.size() == 1 ->
            expanded.add(new GroupMemberRange.Entity(addresses.get(set.label())));
        case GroupMemberRange.Inherited set when left > 0 -> {
          EntityLookup made = EntityLookup.of(set.label());
          for (Stage stage : stages.subList(0, set.before())) {
            made = stage.pass(made);
          }
          expanded.addAll(
              expand(
                  List.of(new GroupMemberRange.Run(made.stage(), made.first(), set.size())), left));
        }
        default -> expanded.add(memberRange);
      }
    }
    return expanded;
  }

  @Override
  public void close() throws IOException {
    stages.forEach(Stage::close);
    disk.close();
  }

  private Link linkAt(long address) {
    assertThat(LinkAddress.shard(address)).isEqualTo(3);
    return stored.get((int) LinkAddress.position(address));
  }

  private void open() {
    builderBlocks = 0;
    journals.add(new StageJournal(file(stages.size())));
    stages.add(new Stage(stages.size(), capacity, journals.getLast()));
  }
}
