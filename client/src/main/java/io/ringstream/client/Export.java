package io.ringstream.client;

import io.ringstream.api.Answer;
import java.util.stream.Stream;

/** Writes one group in one format, a page at a time, so that its size does not matter. */
interface Export {
  void members(Stream<Answer.Members> pages);

  void tree(Stream<Answer.Tree> pages);
}
