package io.ringstream.harness.faults;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A file or socket that fails the test itself simply ends it. */
final class Io {
  private Io() {}

  interface Action {
    void run() throws IOException;
  }

  interface Source<T> {
    T get() throws IOException;
  }

  static void run(Action action) {
    try {
      action.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static <T> T get(Source<T> source) {
    try {
      return source.get();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
