package io.ringstream.client;

import io.ringstream.api.Realm;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;

/** The table that says how each realm is written in the names of its accounts. */
public final class Realms {
  private static final String PATH = "/v1/realms";

  private final Transport transport;
  private final Duration timeout;

  Realms(Transport transport, Duration timeout) {
    this.transport = transport;
    this.timeout = timeout;
  }

  public Realm.Table list() {
    return call(new Request("GET", PATH));
  }

  /** Gives a realm a short name, or its whole one. Links that are already saved keep theirs. */
  public Realm.Table set(String realm, String name) {
    return call(
        new Request("PUT", PATH, realm.toLowerCase(Locale.ROOT)).json(Map.of("name", name)));
  }

  /** Frees a realm's name. Its next logon is treated as its first. */
  public Realm.Table remove(String realm) {
    return call(new Request("DELETE", PATH, realm.toLowerCase(Locale.ROOT)));
  }

  private Realm.Table call(Request request) {
    return transport.call(request, Realm.Table.class, timeout);
  }
}
