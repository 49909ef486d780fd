package io.ringstream.cli.terminal;

import java.nio.file.Path;
import java.util.Objects;

/** Where commands keep what their next run must know. */
public final class Home {
  private Home() {}

  public static Path folder() {
    String home =
        Objects.requireNonNullElse(System.getenv("HOME"), System.getProperty("user.home"));
    return Path.of(home, ".ringstream");
  }
}
