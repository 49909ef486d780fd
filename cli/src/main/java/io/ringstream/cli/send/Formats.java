package io.ringstream.cli.send;

import com.google.common.base.Ascii;
import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.client.Ringstream;
import io.ringstream.ingest.format.BodyFormat;

/** Finds the format that a command's {@code --format} names. */
public final class Formats {
  public static final String NAMES =
      "links, zeek, suricata, ocsf, ecs, windows, okta, entra, cloudtrail, vpcflow, cef, csv, edges, or a mapping's name.";

  private Formats() {}

  /** Asks the cluster only about a name that is not built in. */
  public static BodyFormat named(String name, Ringstream cluster) {
    return BodyFormat.find(name).orElseGet(() -> stored(Ascii.toLowerCase(name), cluster));
  }

  private static BodyFormat stored(String name, Ringstream cluster) {
    try {
      return BodyFormat.mapped(name, cluster.mappings().get(name)::text);
    } catch (Refusal refusal) {
      throw refusal.code() == Code.NOT_FOUND ? BodyFormat.unknown() : refusal;
    }
  }
}
