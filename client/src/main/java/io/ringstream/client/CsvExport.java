package io.ringstream.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.ringstream.api.Answer;
import io.ringstream.api.Link;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** RFC 4180, made safe to open in a spreadsheet. */
record CsvExport(Consumer<String> lines) implements Export {
  /**
   * Where a formula could begin. In much of the world a spreadsheet splits cells at semicolons, so
   * those count too. An apostrophe gets another, so that the name can be told from what is written.
   */
  private static final Pattern FORMULA =
      Pattern.compile("(^|[;\\t\\r\\n])(?=[\\p{Z}\\p{C}\"]*+['=+\\-@＝＋－＠])");

  @Override
  public void members(Stream<Answer.Members> pages) {
    lines.accept("entity");
    pages.forEach(page -> page.members().forEach(this::row));
  }

  @Override
  public void tree(Stream<Answer.Tree> pages) {
    links(pages.flatMap(page -> page.links().stream()));
  }

  @Override
  public void names(List<String> names) {
    lines.accept("entity");
    names.forEach(this::row);
  }

  @Override
  public void links(Stream<Link> links) {
    lines.accept("src,dst,time,sensor,tags,kind,sender,received");
    links.forEach(this::link);
  }

  @Override
  public void neighbors(String entity, Stream<Answer.Neighbor> neighbors) {
    lines.accept("entity,links,first,last");
    neighbors.forEach(
        one ->
            row(
                one.entity(),
                Long.toString(one.links()),
                one.first().toString(),
                one.last().toString()));
  }

  @Override
  public void reach(List<Answer.Reached> rows) {
    lines.accept("entity,hops,via");
    rows.forEach(
        one -> row(one.entity(), Integer.toString(one.hops()), Objects.toString(one.via(), "")));
  }

  private void link(Link link) {
    String tags = new String(Request.encode(link.tags()), UTF_8);
    row(
        link.src(),
        link.dst(),
        link.time().toString(),
        link.sensor(),
        tags,
        link.kind(),
        link.sender(),
        Objects.toString(link.received(), ""));
  }

  private void row(String... cells) {
    lines.accept(Stream.of(cells).map(CsvExport::cell).collect(joining(",")));
  }

  /** A node that loads the file restores spelled-out characters, so their mark is spelled out. */
  private static String cell(String text) {
    String guarded = isPlain(text) ? text : FORMULA.matcher(text).replaceAll("$1'");
    return '"' + guarded.replace("‹", "‹U+2039›").replace("\"", "\"\"") + '"';
  }

  /** Most cells are, and the search for a formula would take a quarter of an export's time. */
  private static boolean isPlain(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) == ';' || text.charAt(i) < ' ') {
        return false;
      }
    }
    return text.isEmpty() || Character.isLetterOrDigit(text.charAt(0));
  }
}
