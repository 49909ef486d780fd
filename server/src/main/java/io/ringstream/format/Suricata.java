package io.ringstream.format;

import io.ringstream.format.Event.Ends;
import io.ringstream.format.Schema.Field;
import java.util.ArrayList;
import java.util.List;

/** Suricata's EVE log, with the DNS layouts from before version 8 and since. */
final class Suricata implements Log {
  private static final Schema SCHEMA = new Schema();
  private static final Field KIND = SCHEMA.field("event_type");
  private static final Field TIME = SCHEMA.field("timestamp");
  private static final Field SOURCE = SCHEMA.field("src_ip");
  private static final Field SOURCE_PORT = SCHEMA.field("src_port");
  private static final Field DESTINATION = SCHEMA.field("dest_ip");
  private static final Field DESTINATION_PORT = SCHEMA.field("dest_port");
  private static final Field PROTOCOL = SCHEMA.field("proto");
  private static final Field START = SCHEMA.field("flow.start", "netflow.start");
  private static final Field SENSOR = SCHEMA.field("host");
  private static final Field DNS_TYPE = SCHEMA.field("dns.type");
  private static final Field QUERIES = SCHEMA.field("dns.queries.rrname", "dns.rrname");
  private static final Field ANSWERS = SCHEMA.field("dns.answers.rdata", "dns.rdata");
  private static final Field GROUPED_IPV4 = SCHEMA.field("dns.grouped.A");
  private static final Field GROUPED_IPV6 = SCHEMA.field("dns.grouped.AAAA");
  private static final Field TLS_NAME = SCHEMA.field("tls.sni", "quic.sni");
  private static final Field HTTP_HOST = SCHEMA.field("http.hostname");
  private static final Field KERBEROS_TYPE = SCHEMA.field("krb5.msg_type");
  private static final Field KERBEROS_ERROR = SCHEMA.field("krb5.error_code");
  private static final Field PRINCIPAL = SCHEMA.field("krb5.cname");
  private static final Field NTLM_USER = SCHEMA.field("smb.ntlmssp.user");
  private static final Field REALM = SCHEMA.field("krb5.realm", "smb.ntlmssp.domain");
  private static final Field SMB_STATUS = SCHEMA.field("smb.status");

  @Override
  public Schema schema() {
    return SCHEMA;
  }

  @Override
  public Event event(Values record) throws Unreadable {
    var ends =
        new Ends(record.one(TIME), record.one(SOURCE), record.one(DESTINATION), record.one(SENSOR));
    return switch (record.one(KIND)) {
      case "flow" -> flow(record, ends, record.one(DESTINATION_PORT));
      case "netflow" ->
          flow(
              record, ends, Kinds.lowerPort(record.one(SOURCE_PORT), record.one(DESTINATION_PORT)));
      case "alert" -> new Event.Alert(ends);
      case "dns" -> dns(record, ends);
      case "tls", "quic" -> new Event.Visit(ends, Kinds.TLS, record.one(TLS_NAME));
      case "http" -> new Event.Visit(ends, Kinds.HTTP, record.one(HTTP_HOST));
      case "krb5" -> kerberos(record, ends);
      case "smb" -> smb(record, ends);
      case "" -> throw new Unreadable("event_type is missing, so this is not a Suricata record");
      default -> new Event.Other();
    };
  }

  private static Event flow(Values record, Ends ends, String serverPort) {
    return new Event.Connection(
        ends.startedAt(record.one(START)), record.one(PROTOCOL), serverPort);
  }

  private static Event dns(Values record, Ends ends) {
    return record.has(DNS_TYPE, "answer") || record.has(DNS_TYPE, "response")
        ? new Event.Answer(ends, record.all(QUERIES), answers(record))
        : new Event.Question(ends, record.all(QUERIES), answers(record));
  }

  private static List<String> answers(Values record) {
    if (record.has(ANSWERS)) {
      return record.all(ANSWERS);
    }
    var grouped = new ArrayList<>(record.all(GROUPED_IPV4));
    grouped.addAll(record.all(GROUPED_IPV6));
    return grouped;
  }

  private static Event kerberos(Values record, Ends ends) {
    boolean failed = record.has(KERBEROS_ERROR);
    if (!failed && !record.one(KERBEROS_TYPE).endsWith("_REP")) {
      return new Event.Other();
    }
    // A principal may have a slash of its own, so its realm is joined on as Zeek does it.
    String principal = record.one(PRINCIPAL) + "/" + record.one(REALM);
    Ends fromClient = record.has(SOURCE_PORT, "88") ? ends.swapped() : ends;
    return new Event.Logon(fromClient, principal, "", !failed);
  }

  private static Event smb(Values record, Ends ends) {
    if (!record.has(NTLM_USER)) {
      return new Event.Other();
    }
    return new Event.Logon(
        record.has(SOURCE_PORT, "445") ? ends.swapped() : ends,
        record.one(NTLM_USER),
        record.one(REALM),
        record.has(SMB_STATUS, "STATUS_SUCCESS"));
  }
}
