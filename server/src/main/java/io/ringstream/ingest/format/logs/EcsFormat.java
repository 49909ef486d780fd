package io.ringstream.ingest.format.logs;

import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.field.EntityNameNormalizer;
import io.ringstream.ingest.format.field.LinkKinds;
import io.ringstream.ingest.format.logs.LogEvent.Ends;
import io.ringstream.ingest.format.logs.LogSchema.Field;

/**
 * Parses events of the Elastic Common Schema, in which no single field gives the type of an event.
 */
public final class EcsFormat implements LogFormat {
  private static final LogSchema SCHEMA = new LogSchema();
  private static final Field TIME = SCHEMA.field("@timestamp");
  private static final Field START = SCHEMA.field("event.start");
  private static final Field SENSOR =
      SCHEMA.field("observer.name", "observer.hostname", "host.name", "agent.name");
  private static final Field TRANSPORT = SCHEMA.field("network.transport", "network.iana_number");
  private static final Field KIND = SCHEMA.field("event.kind");
  private static final Field CATEGORY = SCHEMA.field("event.category");
  private static final Field TYPE = SCHEMA.field("event.type");
  private static final Field OUTCOME = SCHEMA.field("event.outcome");
  private static final Field PROTOCOL = SCHEMA.field("network.protocol");
  private static final Side CLIENT = Side.of("client");
  private static final Side SERVER = Side.of("server");
  private static final Side SOURCE = Side.of("source");
  private static final Side DESTINATION = Side.of("destination");
  private static final Field OF_DNS = SCHEMA.field("dns.question.name", "dns.type", "dns.id");
  private static final Field QUERY = SCHEMA.field("dns.question.name");
  private static final Field ANSWERS = SCHEMA.field("dns.resolved_ip", "dns.answers.data");
  private static final Field TLS_NAME = SCHEMA.field("tls.client.server_name");
  private static final Field URL_DOMAIN = SCHEMA.field("url.domain");
  private static final Field SERVER_DOMAIN = SCHEMA.field("server.domain", "destination.domain");
  private static final Field TARGET_USER = SCHEMA.field("user.target.name");
  private static final Field TARGET_REALM = SCHEMA.field("user.target.domain");
  private static final Field USER = SCHEMA.field("user.name");
  private static final Field WINDOWS_PACKAGE =
      SCHEMA.field("winlog.event_data.AuthenticationPackageName");
  private static final Field REALM = SCHEMA.field("user.domain");

  private record Side(Field ip, Field port) {
    static Side of(String name) {
      return new Side(SCHEMA.field(name + ".ip"), SCHEMA.field(name + ".port"));
    }
  }

  private record Endpoint(String ip, String port) {}

  @Override
  public LogSchema schema() {
    return SCHEMA;
  }

  @Override
  public LogEvent event(LogFieldValues record) throws BadRecordException {
    if (!record.has(TIME)) {
      throw new BadRecordException("@timestamp is missing, so this is not an ECS event");
    }
    boolean isReply = isReply(record);
    Endpoint client = endpoint(record, CLIENT, isReply ? DESTINATION : SOURCE);
    Endpoint server = endpoint(record, SERVER, isReply ? SOURCE : DESTINATION);
    var ends = new Ends(record.one(TIME), client.ip(), server.ip(), record.one(SENSOR));
    if (record.has(KIND, "alert")) {
      return new LogEvent.Alert(ends);
    } else if (record.has(CATEGORY, "authentication")) {
      return record.has(TYPE, "end") ? new LogEvent.Other() : logon(record, ends);
    }
    return traffic(record, ends.startedAt(record.one(START)), client.port(), server.port());
  }

  /** Whether the record's source is its server, or its destination is its client. */
  private static boolean isReply(LogFieldValues record) {
    return (isSameHost(record, SERVER, SOURCE) || isSameHost(record, CLIENT, DESTINATION))
        && !isSameHost(record, CLIENT, SOURCE)
        && !isSameHost(record, SERVER, DESTINATION);
  }

  private static boolean isSameHost(LogFieldValues record, Side one, Side other) {
    if (!record.has(one.ip()) || !record.has(other.ip())) {
      return false;
    }
    String host = EntityNameNormalizer.host(record.one(one.ip()));
    return host != null && host.equals(EntityNameNormalizer.host(record.one(other.ip())));
  }

  private static Endpoint endpoint(LogFieldValues record, Side role, Side fallback) {
    return new Endpoint(
        record.one(record.has(role.ip()) ? role.ip() : fallback.ip()),
        record.one(record.has(role.port()) ? role.port() : fallback.port()));
  }

  private static LogEvent traffic(
      LogFieldValues record, Ends ends, String clientPort, String serverPort) {
    if (record.has(OF_DNS)) {
      return new LogEvent.Question(
          ends.towardResolver(clientPort, serverPort), record.all(QUERY), record.all(ANSWERS));
    } else if (record.has(TLS_NAME)) {
      return new LogEvent.Visit(ends, LinkKinds.TLS, record.one(TLS_NAME));
    } else if (record.has(URL_DOMAIN)) {
      return new LogEvent.Visit(ends, LinkKinds.HTTP, record.one(URL_DOMAIN));
    } else if (record.has(SERVER_DOMAIN) && isWeb(record)) {
      String kind = record.has(PROTOCOL, "tls") ? LinkKinds.TLS : LinkKinds.HTTP;
      return new LogEvent.Visit(ends, kind, record.one(SERVER_DOMAIN));
    } else if (record.has(CATEGORY, "network")
        || (!ends.client().isEmpty() && !ends.server().isEmpty())) {
      return new LogEvent.Connection(ends, record.one(TRANSPORT), serverPort);
    }
    return new LogEvent.Other();
  }

  private static boolean isWeb(LogFieldValues record) {
    return record.has(PROTOCOL, "http") || record.has(PROTOCOL, "tls");
  }

  private static LogEvent logon(LogFieldValues record, Ends ends) {
    boolean succeeded = record.has(OUTCOME, "success");
    var logon =
        record.has(TARGET_USER)
            ? new LogEvent.Logon(ends, record.one(TARGET_USER), record.one(TARGET_REALM), succeeded)
            : new LogEvent.Logon(ends, record.one(USER), record.one(REALM), succeeded);
    return record.has(PROTOCOL, "ntlm") || record.has(WINDOWS_PACKAGE, "NTLM")
        ? logon.byNtlm()
        : logon;
  }
}
