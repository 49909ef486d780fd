package io.ringstream.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.api.Answer;
import io.ringstream.api.Link;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** GraphML, in plain ASCII. The format lets nodes and edges come in any order. */
record GraphMlExport(Consumer<String> lines) implements Export {
  private static final String OPENING =
      """
      <?xml version="1.0" encoding="UTF-8"?>
      <graphml xmlns="http://graphml.graphdrawing.org/xmlns">
      <key id="label" for="node" attr.name="label" attr.type="string"/>
      <key id="time" for="edge" attr.name="time" attr.type="string"/>
      <key id="sensor" for="edge" attr.name="sensor" attr.type="string"/>
      <key id="tags" for="edge" attr.name="tags" attr.type="string"/>
      <key id="kind" for="edge" attr.name="kind" attr.type="string"/>
      <key id="sender" for="edge" attr.name="sender" attr.type="string"/>
      <key id="received" for="edge" attr.name="received" attr.type="string"/>
      <key id="links" for="edge" attr.name="links" attr.type="long"/>
      <key id="first" for="edge" attr.name="first" attr.type="string"/>
      <key id="last" for="edge" attr.name="last" attr.type="string"/>
      <key id="hops" for="node" attr.name="hops" attr.type="int"/>
      <graph edgedefault="undirected">""";
  private static final String CLOSING = "</graph></graphml>";

  @Override
  public void members(Stream<Answer.Members> pages) {
    OPENING.lines().forEach(lines);
    pages.forEach(page -> page.members().forEach(this::node));
    lines.accept(CLOSING);
  }

  @Override
  public void tree(Stream<Answer.Tree> pages) {
    OPENING.lines().forEach(lines);
    pages.forEach(
        page -> {
          page.members().forEach(this::node);
          page.links().forEach(this::edge);
        });
    lines.accept(CLOSING);
  }

  @Override
  public void names(List<String> names) {
    OPENING.lines().forEach(lines);
    names.forEach(this::node);
    lines.accept(CLOSING);
  }

  @Override
  public void links(Stream<Link> links) {
    OPENING.lines().forEach(lines);
    var declared = new HashSet<String>();
    links.forEach(
        link -> {
          Stream.of(link.src(), link.dst()).filter(declared::add).forEach(this::node);
          edge(link);
        });
    lines.accept(CLOSING);
  }

  @Override
  public void neighbors(String entity, Stream<Answer.Neighbor> neighbors) {
    OPENING.lines().forEach(lines);
    node(entity);
    neighbors.forEach(
        one -> {
          if (!one.entity().equals(entity)) {
            node(one.entity());
          }
          edge(
              entity,
              one.entity(),
              data("links", Long.toString(one.links()))
                  + data("first", one.first().toString())
                  + data("last", one.last().toString()));
        });
    lines.accept(CLOSING);
  }

  @Override
  public void reach(List<Answer.Reached> rows) {
    OPENING.lines().forEach(lines);
    for (Answer.Reached row : rows) {
      node(row.entity(), data("hops", Integer.toString(row.hops())));
      if (row.via() != null) {
        edge(row.via(), row.entity(), "");
      }
    }
    lines.accept(CLOSING);
  }

  private void node(String name) {
    node(name, "");
  }

  private void node(String name, String data) {
    lines.accept("<node id=\"" + id(name) + "\">" + data("label", name) + data + "</node>");
  }

  private void edge(String from, String to, String data) {
    lines.accept("<edge source=\"%s\" target=\"%s\">%s</edge>".formatted(id(from), id(to), data));
  }

  private void edge(Link link) {
    lines.accept(
        "<edge source=\"%s\" target=\"%s\">%s%s%s%s%s%s</edge>"
            .formatted(
                id(link.src()),
                id(link.dst()),
                data("time", link.time().toString()),
                data("sensor", link.sensor()),
                data("tags", new String(Request.encode(link.tags()), UTF_8)),
                data("kind", link.kind()),
                data("sender", link.sender()),
                data("received", Objects.toString(link.received(), ""))));
  }

  /** An id must be an XML token, and numbering the names would mean remembering them all. */
  private static String id(String name) {
    return "n" + Base64.getUrlEncoder().withoutPadding().encodeToString(name.getBytes(UTF_8));
  }

  private static String data(String key, String text) {
    var xml = new StringBuilder("<data key=\"").append(key).append("\">");
    text.codePoints()
        .forEach(
            point -> {
              if (point >= ' ' && point <= '~' && "<>&".indexOf(point) < 0) {
                xml.append((char) point);
              } else {
                xml.append("&#").append(isInXml(point) ? point : 0xfffd).append(';');
              }
            });
    return xml.append("</data>").toString();
  }

  private static boolean isInXml(int point) {
    return point >= ' ' && point != 0xfffe && point != 0xffff;
  }
}
