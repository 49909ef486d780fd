package io.ringstream.forest;

/** A file of the forest is missing, or a page of it is not what was written. */
public final class DamagedPage extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient ForestFileId file;

  DamagedPage(ForestFileId file, long page) {
    super(file.path() + " is damaged at page " + page);
    this.file = file;
  }

  public ForestFileId file() {
    return file;
  }
}
