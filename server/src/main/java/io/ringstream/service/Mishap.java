package io.ringstream.service;

/** What can befall an agent's records without anybody hearing of it, unless the status says so. */
public enum Mishap {
  UNREADABLE("Some records from %s could not be read, and gave no link. The latest fault: %s"),
  DOUBTFUL("Some records from %s were saved with a warning: %s"),
  REFUSED("A request from %s was refused, and its agent may have dropped it: %s");

  private final String sentence;

  Mishap(String sentence) {
    this.sentence = sentence;
  }

  public String warning(String token, String example) {
    return sentence.formatted(token, example);
  }
}
