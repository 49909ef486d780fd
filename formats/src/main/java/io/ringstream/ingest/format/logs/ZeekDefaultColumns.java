package io.ringstream.ingest.format.logs;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Zeek's default columns, for rows that come without their header. Each log is known by the shape
 * of what follows the six columns that all share. A dash is a column of no interest.
 */
public enum ZeekDefaultColumns {
  CONN("conn", "PROTO(ANY){4}\t(S[0-3FH]|SHR|REJ|RST[OR]|RSTOS0|RSTRH|OTH)(\t.*)?", "proto"),
  DNS(
      "dns",
      "PROTO(ANY){9}(FLAG){4}(ANY){3}FLAG(\t.*)?",
      "- - - query" + " -".repeat(11) + " answers"),
  DNS_WITHOUT_RTT(
      "dns", "PROTO(ANY){8}(FLAG){4}(ANY){3}FLAG", "- - query" + " -".repeat(11) + " answers"),
  SSL("ssl", "\t(-|(D?TLS|SSL|unknown)[^\t]*+)(ANY){3}FLAG(ANY){2}FLAG\t.*", "- - - server_name"),
  HTTP("http", "\t\\d++(ANY){22,23}", "- - host"),
  KERBEROS("kerberos", "\t(AS|TGS|-)(ANY){2}\t[TF-](ANY){10}", "- client - success"),
  NTLM(
      "ntlm",
      "(ANY){6}\t[TF-]",
      "username - domainname server_nb_computer_name server_dns_computer_name - success");

  private final String path;
  private final Pattern shape;

  @SuppressWarnings("ImmutableEnumChecker") // List.of
  private final List<String> columns;

  ZeekDefaultColumns(String path, String shape, String columns) {
    this.path = path;
    this.shape =
        Pattern.compile(
            ("[^\t]++\tC[^\t]++(ANY\t\\d++){2}" + shape)
                .replace("PROTO", "\t(tcp|udp|icmp|unknown_transport)")
                .replace("FLAG", "\t[TF]")
                .replace("ANY", "\t[^\t]*+"));
    this.columns = List.of(("ts - id.orig_h - id.resp_h id.resp_p " + columns).split(" "));
  }

  public static @Nullable ZeekDefaultColumns of(String row) {
    for (ZeekDefaultColumns layout : values()) {
      if (layout.fits(row)) {
        return layout;
      }
    }
    return null;
  }

  public boolean fits(String row) {
    return shape.matcher(row).matches();
  }

  public String path() {
    return path;
  }

  /** The names of the first columns, as far as the last that matters. */
  public List<String> columns() {
    return columns;
  }
}
