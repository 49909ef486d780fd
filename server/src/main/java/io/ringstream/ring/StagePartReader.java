package io.ringstream.ring;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.ringstream.forest.GroupMemberRange;
import io.ringstream.forest.MemberAndPathReader;
import io.ringstream.forest.MemberRangeCodec;
import io.ringstream.ring.protocol.RingMessages.StageRef;
import io.ringstream.ring.protocol.StageReadMessages.FindPath;
import io.ringstream.ring.protocol.StageReadMessages.FoundPath;
import io.ringstream.ring.protocol.StageReadMessages.InStage;
import io.ringstream.ring.protocol.StageReadMessages.ListMembers;
import io.ringstream.ring.protocol.StageReadMessages.ListPieces;
import io.ringstream.ring.protocol.StageReadMessages.ListedMembers;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Answers the requests of members and paths, and opens each of a request's stages once. */
public record StagePartReader(Stages stages) {
  /** The stages of one node, in memory and on disk. */
  public interface Stages {
    <T> T withReader(StageRef stage, Function<MemberAndPathReader, T> read);
  }

  public ListedMembers listMembers(ListMembers ask) {
    return encode(
        readAll(
            ask.stage(),
            ask.runs(),
            (reader, parts) ->
                parts.stream()
                    .map(part -> reader.listMembers(part.run(), part.limit(), ask.withTreeLinks()))
                    .toList()));
  }

  public ListedMembers listPieces(ListPieces ask) {
    return encode(
        readAll(
            ask.stage(),
            ask.pieces(),
            (reader, parts) ->
                reader.listPieces(
                    parts.stream().map(ListPieces.Part::wanted).toList(), ask.withTreeLinks())));
  }

  public FoundPath findPath(FindPath ask) {
    return new FoundPath(
        readAll(
            ask.stage(),
            ask.ways(),
            (reader, parts) ->
                parts.stream()
                    .map(way -> reader.path(way.from(), way.to(), way.limit()))
                    .toList()));
  }

  private static ListedMembers encode(List<List<GroupMemberRange>> lists) {
    return new ListedMembers(lists.stream().map(MemberRangeCodec::encode).toList());
  }

  private <P extends InStage, T> List<T> readAll(
      StageRef first, List<P> parts, BiFunction<MemberAndPathReader, List<P>, List<T>> read) {
    var results = new ArrayList<T>();
    parts.stream()
        .collect(groupingBy(InStage::stage, LinkedHashMap::new, toList()))
        .forEach(
            (stage, some) ->
                results.addAll(
                    stages.withReader(
                        new StageRef(first.ringEpoch(), stage, first.retired()),
                        reader -> read.apply(reader, some))));
    return results;
  }
}
