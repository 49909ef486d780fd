package io.ringstream.client;

import io.ringstream.api.Answer;
import io.ringstream.api.Link;
import java.util.List;
import java.util.stream.Stream;

/** Writes rows in one format as they arrive, so that their number does not matter. */
interface Export {
  void members(Stream<Answer.Members> pages);

  void tree(Stream<Answer.Tree> pages);

  void names(List<String> names);

  void links(Stream<Link> links);

  void neighbors(String entity, Stream<Answer.Neighbor> neighbors);

  void reach(List<Answer.Reached> rows);
}
