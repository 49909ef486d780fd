package io.ringstream.client;

import io.ringstream.api.AssetList;
import java.time.Duration;

/** The cluster's list of assets, which makes a machine's names and addresses one entity. */
public final class AssetLists {
  private static final String PATH = "/v1/assets";

  private final Transport transport;
  private final Duration timeout;

  AssetLists(Transport transport, Duration timeout) {
    this.transport = transport;
    this.timeout = timeout;
  }

  /** Throws a refusal with {@code NOT_FOUND} if the cluster has no list. */
  public AssetList get() {
    return transport.call(new Request("GET", PATH), AssetList.class, timeout);
  }

  /** Replaces the whole list. Links that are already saved keep their names. */
  public AssetList.Size load(String csv) {
    return transport.call(
        new Request("PUT", PATH).text("text/csv", csv), AssetList.Size.class, timeout);
  }

  public AssetList.Size remove() {
    return transport.call(new Request("DELETE", PATH), AssetList.Size.class, timeout);
  }
}
