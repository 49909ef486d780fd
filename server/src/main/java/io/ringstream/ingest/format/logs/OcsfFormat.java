package io.ringstream.ingest.format.logs;

import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.field.LinkKinds;
import io.ringstream.ingest.format.logs.LogEvent.Ends;
import io.ringstream.ingest.format.logs.LogSchema.Field;
import java.util.Set;

/** Parses events of the Open Cybersecurity Schema Framework. */
public final class OcsfFormat implements LogFormat {
  private static final String AUTHENTICATION = "3002";
  private static final String NETWORK_ACTIVITY = "4001";
  private static final String HTTP_ACTIVITY = "4002";
  private static final String DNS_ACTIVITY = "4003";
  private static final String SUCCESS = "1";

  private static final Set<String> NTLM = Set.of("1", "NTLM");

  /** Logon, and the two kinds of Kerberos ticket. */
  private static final Set<String> LOGON_ACTIVITIES = Set.of("1", "3", "4");

  private static final LogSchema SCHEMA = new LogSchema();
  private static final Field CLASS = SCHEMA.field("class_uid");
  private static final Field ACTIVITY = SCHEMA.field("activity_id");
  private static final Field STATUS = SCHEMA.field("status_id");
  private static final Field TIME = SCHEMA.field("time", "time_dt");
  private static final Field START = SCHEMA.field("start_time", "start_time_dt");
  private static final Field SENSOR =
      SCHEMA.field("device.hostname", "device.name", "metadata.product.name");
  private static final Field PROTOCOL =
      SCHEMA.field("connection_info.protocol_name", "connection_info.protocol_num");
  private static final Field SOURCE = SCHEMA.field("src_endpoint.ip");
  private static final Field SOURCE_PORT = SCHEMA.field("src_endpoint.port");
  private static final Field DESTINATION = SCHEMA.field("dst_endpoint.ip");
  private static final Field DESTINATION_PORT = SCHEMA.field("dst_endpoint.port");
  private static final Field QUERY = SCHEMA.field("query.hostname");
  private static final Field ANSWERS = SCHEMA.field("answers.rdata");
  private static final Field TLS_NAME = SCHEMA.field("tls.sni");
  private static final Field HTTP_HOST =
      SCHEMA.field("http_request.url.hostname", "dst_endpoint.hostname");
  private static final Field USER = SCHEMA.field("user.name");
  private static final Field AUTH_PROTOCOL = SCHEMA.field("auth_protocol_id", "auth_protocol");
  private static final Field REALM = SCHEMA.field("user.domain");

  @Override
  public LogSchema schema() {
    return SCHEMA;
  }

  @Override
  public LogEvent event(LogFieldValues record) throws BadRecordException {
    var ends =
        new Ends(record.one(TIME), record.one(SOURCE), record.one(DESTINATION), record.one(SENSOR))
            .startedAt(record.one(START));
    return switch (record.one(CLASS)) {
      case NETWORK_ACTIVITY ->
          record.has(TLS_NAME)
              ? new LogEvent.Visit(ends, LinkKinds.TLS, record.one(TLS_NAME))
              : new LogEvent.Connection(ends, record.one(PROTOCOL), record.one(DESTINATION_PORT));
      case HTTP_ACTIVITY -> new LogEvent.Visit(ends, LinkKinds.HTTP, record.one(HTTP_HOST));
      case DNS_ACTIVITY ->
          new LogEvent.Question(
              ends.towardResolver(record.one(SOURCE_PORT), record.one(DESTINATION_PORT)),
              record.all(QUERY),
              record.all(ANSWERS));
      case AUTHENTICATION ->
          LOGON_ACTIVITIES.contains(record.one(ACTIVITY))
              ? logon(record, ends)
              : new LogEvent.Other();
      case "" -> throw new BadRecordException("class_uid is missing, so this is not an OCSF event");
      default -> new LogEvent.Other();
    };
  }

  private static LogEvent logon(LogFieldValues record, Ends ends) {
    var logon =
        new LogEvent.Logon(ends, record.one(USER), record.one(REALM), record.has(STATUS, SUCCESS));
    return NTLM.contains(record.one(AUTH_PROTOCOL)) ? logon.byNtlm() : logon;
  }
}
