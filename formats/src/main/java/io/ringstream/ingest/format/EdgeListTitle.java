package io.ringstream.ingest.format;

/** Notices two plain words above an edge list whose other names are all of another kind. */
public final class EdgeListTitle {
  private int links;
  private int sureLinks;
  private boolean beginsPlainly;

  /** Whether the first of these lines, which begin a file, may be a title. */
  public static boolean mayBegin(String head) {
    var title = new EdgeListTitle();
    head.replaceFirst("^\uFEFF", "")
        .lines()
        .map(EdgeLine::of)
        .filter(line -> line.words().size() >= 2 && !line.hasUsualTitles())
        .forEach(title::add);
    return title.isPossible();
  }

  void add(EdgeLine link) {
    if (links++ == 0) {
      beginsPlainly = link.words().size() == 2 && link.hasOnlyPlainNames();
    }
    sureLinks += beginsPlainly && link.hasSureNames() ? 1 : 0;
  }

  boolean isPossible() {
    return sureLinks >= 2 && sureLinks == links - 1;
  }
}
