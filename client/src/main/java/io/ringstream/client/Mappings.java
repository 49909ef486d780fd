package io.ringstream.client;

import io.ringstream.api.MappingFile;
import java.time.Duration;

/** The rules by which further formats of logs give links. A mapping's name is its format's. */
public final class Mappings {
  private static final String PATH = "/v1/mappings";

  private final Transport transport;
  private final Duration timeout;

  Mappings(Transport transport, Duration timeout) {
    this.transport = transport;
    this.timeout = timeout;
  }

  public MappingFile.Names list() {
    return transport.call(new Request("GET", PATH), MappingFile.Names.class, timeout);
  }

  public MappingFile get(String name) {
    return transport.call(new Request("GET", PATH, name), MappingFile.class, timeout);
  }

  /**
   * Stores or replaces a mapping, in YAML or JSON. Links that are already saved stay as they are.
   */
  public MappingFile set(String name, String text) {
    return transport.call(
        new Request("PUT", PATH, name).text("application/yaml", text), MappingFile.class, timeout);
  }

  public MappingFile.Names remove(String name) {
    return transport.call(new Request("DELETE", PATH, name), MappingFile.Names.class, timeout);
  }
}
