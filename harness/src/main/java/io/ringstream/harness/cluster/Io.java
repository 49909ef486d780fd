package io.ringstream.harness.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A file or socket that fails the test itself simply ends it. */
public final class Io {
  private Io() {}

  public interface Action {
    void run() throws IOException;
  }

  public interface Source<T> {
    T get() throws IOException;
  }

  public static void run(Action action) {
    try {
      action.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static <T> T get(Source<T> source) {
    try {
      return source.get();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
