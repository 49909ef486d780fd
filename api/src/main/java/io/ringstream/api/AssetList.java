package io.ringstream.api;

/** The list of assets as an admin loaded it. */
public record AssetList(String csv) {
  /** How many rows the list has after a change. */
  public record Size(int rows) {}
}
