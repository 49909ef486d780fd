package io.ringstream.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.api.Answer;
import io.ringstream.api.Link;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One JSON object a line. */
record NdjsonExport(Consumer<String> lines) implements Export {
  @Override
  public void members(Stream<Answer.Members> pages) {
    pages.forEach(page -> page.members().forEach(name -> line(Map.of("entity", name))));
  }

  @Override
  public void tree(Stream<Answer.Tree> pages) {
    pages.forEach(page -> page.links().forEach(this::line));
  }

  @Override
  public void names(List<String> names) {
    names.forEach(name -> line(Map.of("entity", name)));
  }

  @Override
  public void links(Stream<Link> links) {
    links.forEach(this::line);
  }

  @Override
  public void neighbors(String entity, Stream<Answer.Neighbor> neighbors) {
    neighbors.forEach(this::line);
  }

  @Override
  public void reach(List<Answer.Reached> rows) {
    rows.forEach(this::line);
  }

  private void line(Object value) {
    lines.accept(new String(Request.encode(value), UTF_8));
  }
}
