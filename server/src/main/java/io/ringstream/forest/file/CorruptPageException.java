package io.ringstream.forest.file;

/** A file of the forest is missing, or a page of it is not what was written. */
public final class CorruptPageException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient ForestFileId file;

  CorruptPageException(ForestFileId file, long page) {
    super(file.path() + " is damaged at page " + page);
    this.file = file;
  }

  public ForestFileId file() {
    return file;
  }
}
