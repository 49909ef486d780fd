package io.ringstream.api;

import java.util.List;

/**
 * A mapping as an admin wrote it, in YAML or JSON.
 *
 * @param builtIn whether it comes with Ringstream, and so can be copied but not changed
 */
public record MappingFile(String name, boolean builtIn, String text) {
  public static final int MAX_COUNT = 64;

  /** The names of all mappings. */
  public record Names(List<String> builtIn, List<String> stored) {}
}
