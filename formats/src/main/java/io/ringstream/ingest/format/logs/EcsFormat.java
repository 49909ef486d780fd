package io.ringstream.ingest.format.logs;

import com.google.common.base.Ascii;
import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.field.EntityNameNormalizer;
import io.ringstream.ingest.format.field.LinkKinds;
import io.ringstream.ingest.format.logs.LogEvent.Ends;
import io.ringstream.ingest.format.logs.LogSchema.Field;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Parses events of the Elastic Common Schema, in which no single field gives the type of an event.
 */
public final class EcsFormat implements LogFormat {
  /** Many pipelines pass on the device's own word, and do not set the type "denied". */
  private static final Set<String> BLOCKING =
      Set.of("block", "blocked", "deny", "denied", "drop", "dropped", "reject", "rejected");

  private static final LogSchema SCHEMA = new LogSchema();
  private static final Field TIME = SCHEMA.field("@timestamp");
  private static final Field TIMES = SCHEMA.field("@timestamp", "event.created", "event.ingested");
  private static final Field ZONE = SCHEMA.field("event.timezone");
  private static final Field START = SCHEMA.field("event.start");
  private static final Field SENSOR =
      SCHEMA.field("observer.name", "observer.hostname", "host.name", "agent.name");
  private static final Field COMPUTER = SCHEMA.field("host.name", "host.hostname");
  private static final Field TRANSPORT = SCHEMA.field("network.transport", "network.iana_number");
  private static final Field KIND = SCHEMA.field("event.kind");
  private static final Field CATEGORY = SCHEMA.field("event.category");
  private static final Field TYPE = SCHEMA.field("event.type");
  private static final Field ACTION = SCHEMA.field("event.action");
  private static final Field OUTCOME = SCHEMA.field("event.outcome");
  private static final Field PROTOCOL = SCHEMA.field("network.protocol");
  private static final Side CLIENT = Side.of("client");
  private static final Side SERVER = Side.of("server");
  private static final Side SOURCE = Side.of("source");
  private static final Side DESTINATION = Side.of("destination");
  private static final Field OF_DNS =
      SCHEMA.field(
          "dns.question.name", "zeek.dns.query", "suricata.eve.dns.rrname", "dns.type", "dns.id");
  private static final Field QUERY =
      SCHEMA.field("dns.question.name", "zeek.dns.query", "suricata.eve.dns.rrname");
  private static final Field ANSWERS = SCHEMA.field("dns.resolved_ip", "dns.answers.data");
  private static final Field TLS_NAME =
      SCHEMA.field(
          "tls.client.server_name",
          "zeek.ssl.server.name",
          "zeek.ssl.server_name",
          "suricata.eve.tls.sni",
          "suricata.eve.quic.sni");
  private static final Field HTTP_HOST =
      SCHEMA.field(
          "url.domain",
          "zeek.http.host",
          "suricata.eve.http.hostname",
          "http.request.headers.host");
  private static final Field URL = SCHEMA.field("url.full", "url.original");
  private static final Field SERVER_DOMAIN = SCHEMA.field("server.domain", "destination.domain");
  private static final Field APPLICATION =
      SCHEMA.field("network.protocol", "network.application", "url.scheme");
  private static final Field OF_TLS = SCHEMA.field("tls.version", "tls.established");
  private static final Field OF_HTTP = SCHEMA.field("http.request.method");
  private static final Field PROVIDER = SCHEMA.field("event.provider", "winlog.provider_name");
  private static final Field LINE = wrappedLine(SCHEMA);
  private static final Field SURICATA_ACTION = SCHEMA.field("suricata.eve.alert.action");

  /** The ingest pipelines of Filebeat's module move these to {@code @timestamp}. */
  private static final Field UNMOVED_TIME =
      SCHEMA.field(
          Stream.of(
                  "connection",
                  "dns",
                  "ssl",
                  "http",
                  "kerberos",
                  "ntlm",
                  "rdp",
                  "ssh",
                  "smb_files",
                  "smb_mapping",
                  "dce_rpc")
              .map(log -> "zeek." + log + ".ts")
              .toArray(String[]::new));

  private static final WindowsEvents WINDOWS = new WindowsEvents(SCHEMA);

  /** The places of the account that logs on, the surest first. */
  private static final List<String> USER_PREFIXES =
      List.of(
          "user.target.",
          "user.",
          "source.user.",
          "client.user.",
          "destination.user.",
          "server.user.");

  private static final List<UserFields> USERS =
      USER_PREFIXES.stream().map(EcsFormat::user).toList();

  private record Side(Field ip, Field address, Field port) {
    static Side of(String name) {
      return new Side(
          SCHEMA.field(name + ".ip"),
          SCHEMA.field(name + ".address"),
          SCHEMA.field(name + ".port"));
    }

    /** An {@code address} may also be a machine's name or a socket's path, which name no host. */
    List<String> ips(LogFieldValues record) {
      return record.has(ip) || !record.has(address)
          ? record.all(ip)
          : record.all(address).stream()
              .filter(it -> EntityNameNormalizer.hostOfEndpoint(it) != null)
              .toList();
    }
  }

  private record Endpoint(List<String> ips, String port) {}

  private final Predicate<String> isRecord;

  /** {@code isRecord} tells whether a line of text is a record of some format. */
  public EcsFormat(Predicate<String> isRecord) {
    this.isRecord = isRecord;
  }

  /** Declares the field in which shippers put the line that they have read. */
  public static Field wrappedLine(LogSchema schema) {
    return schema.field("message", "log", "MESSAGE");
  }

  /** Declares the fields that may name the account of a logon. */
  public static Field account(LogSchema schema) {
    return schema.field(
        USER_PREFIXES.stream()
            .flatMap(prefix -> Stream.of(prefix + "name", prefix + "email", prefix + "id"))
            .toArray(String[]::new));
  }

  private static UserFields user(String prefix) {
    return new UserFields(
        SCHEMA.field(prefix + "name"),
        SCHEMA.field(prefix + "domain"),
        SCHEMA.field(prefix + "email"),
        SCHEMA.field(prefix + "id"),
        SCHEMA.field(prefix + "full_name"));
  }

  @Override
  public Outcome outcome(LogFieldValues record) {
    boolean isBlocked =
        record.has(TYPE, "denied")
            || BLOCKING.contains(Ascii.toLowerCase(record.one(ACTION)))
            || record.has(SURICATA_ACTION, "blocked")
            || WINDOWS.isBlocked(record);
    return isBlocked ? Outcome.BLOCKED : Outcome.SUCCEEDED;
  }

  @Override
  public String zone(LogFieldValues record) {
    return record.one(ZONE);
  }

  @Override
  public LogSchema schema() {
    return SCHEMA;
  }

  @Override
  public LogEvent event(LogFieldValues record) throws BadRecordException {
    if (!record.has(TIME)) {
      throw new BadRecordException("@timestamp is missing, so this is not an ECS event");
    }
    if (record.has(UNMOVED_TIME)) {
      throw new BadRecordException(
          "Filebeat's module left this event to an ingest pipeline, so send Zeek's own lines without the module");
    }
    boolean isReply = isReply(record);
    Endpoint client = endpoint(record, CLIENT, isReply ? DESTINATION : SOURCE);
    Endpoint server = endpoint(record, SERVER, isReply ? SOURCE : DESTINATION);
    var ends = new Ends(record.oneOfEach(TIMES), client.ips(), server.ips(), record.one(SENSOR));
    Optional<LogEvent> unmapped =
        client.ips().isEmpty() && server.ips().isEmpty()
            ? WINDOWS.event(record, ends.times(), ends.sensor())
            : Optional.empty();
    if (unmapped.isPresent()) {
      return unmapped.get() instanceof LogEvent.Logon logon
          ? logon.at(record.name(COMPUTER))
          : unmapped.get();
    } else if (client.ips().isEmpty() && record.has(LINE) && isRecord.test(record.one(LINE))) {
      throw new BadRecordException(
          "this is a shipper's wrapper around a record, so send that record in its own format");
    } else if (record.has(KIND, "alert")) {
      return new LogEvent.Alert(ends);
    } else if (isAuthentication(record)) {
      return record.has(TYPE, "end") ? new LogEvent.Other() : logon(record, ends);
    }
    return traffic(
        record,
        ends.withTimes(Ends.timesOfFlow(record.oneOfEach(START), ends.times())),
        client.port(),
        server.port());
  }

  /** Whether the record's source is its server, or its destination is its client. */
  private static boolean isReply(LogFieldValues record) {
    return (isSameHost(record, SERVER, SOURCE) || isSameHost(record, CLIENT, DESTINATION))
        && !isSameHost(record, CLIENT, SOURCE)
        && !isSameHost(record, SERVER, DESTINATION);
  }

  private static boolean isSameHost(LogFieldValues record, Side one, Side other) {
    List<String> ones = one.ips(record);
    List<String> others = other.ips(record);
    if (ones.isEmpty() || others.isEmpty()) {
      return false;
    }
    String host = EntityNameNormalizer.host(ones.getFirst());
    return host != null && host.equals(EntityNameNormalizer.host(others.getFirst()));
  }

  private static Endpoint endpoint(LogFieldValues record, Side role, Side fallback) {
    List<String> ips = role.ips(record);
    return new Endpoint(
        ips.isEmpty() ? fallback.ips(record) : ips,
        record.one(record.has(role.port()) ? role.port() : fallback.port()));
  }

  private static LogEvent traffic(
      LogFieldValues record, Ends ends, String clientPort, String serverPort) {
    if (record.has(OF_DNS)) {
      return new LogEvent.Question(
          ends.towardResolver(clientPort, serverPort), record.all(QUERY), record.all(ANSWERS));
    } else if (record.hasName(TLS_NAME)) {
      return new LogEvent.Visit(ends, LinkKinds.TLS, record.name(TLS_NAME));
    } else if (record.hasName(HTTP_HOST)) {
      return new LogEvent.Visit(ends, LinkKinds.HTTP, record.name(HTTP_HOST));
    }
    Optional<String> webKind = record.hasName(SERVER_DOMAIN) ? webKind(record) : Optional.empty();
    // Sysmon gets the protocol from the port, and the domain from a reverse lookup of the address.
    if (webKind.isPresent() && !record.has(PROVIDER, "Microsoft-Windows-Sysmon")) {
      return new LogEvent.Visit(ends, webKind.get(), record.name(SERVER_DOMAIN));
    }
    String requested = WebRequests.serverIn(record.one(URL));
    if (!requested.isEmpty()) {
      return new LogEvent.Visit(ends, LinkKinds.HTTP, requested);
    } else if (record.has(CATEGORY, "network")
        || (!ends.clients().isEmpty() && !ends.servers().isEmpty())) {
      return new LogEvent.Connection(ends, record.one(TRANSPORT), serverPort);
    }
    return new LogEvent.Other();
  }

  private static Optional<String> webKind(LogFieldValues record) {
    return WebRequests.kindOf(record.oneOfEach(APPLICATION))
        .or(() -> Optional.of(LinkKinds.HTTP).filter(_ -> record.has(OF_HTTP)))
        .or(() -> Optional.of(LinkKinds.TLS).filter(_ -> record.has(OF_TLS)));
  }

  /** As a connection, such a record would join all clients through their domain controller. */
  private static boolean isAuthentication(LogFieldValues record) {
    return record.has(CATEGORY, "authentication")
        || record.has(TYPE, "authentication")
        || ((record.has(PROTOCOL, "kerberos") || record.has(PROTOCOL, "ntlm"))
            && record.has(OUTCOME)
            && userOf(record).hasNameOrEmail(record));
  }

  private static UserFields userOf(LogFieldValues record) {
    // Beside a target, even an unknown one, the other users are not the one who logs on.
    if (USERS.getFirst().hasNameOrEmail(record)) {
      return USERS.getFirst();
    }
    List<UserFields> named = USERS.stream().filter(user -> user.hasNameOrEmail(record)).toList();
    return named.stream()
        .filter(user -> !user.isUnknown(record))
        .findFirst()
        .or(() -> named.stream().findFirst())
        .or(() -> USERS.stream().filter(user -> user.hasDistinctId(record)).findFirst())
        .orElse(USERS.getFirst());
  }

  private static LogEvent logon(LogFieldValues record, Ends ends) {
    // In a record of the network, which names the server, the host is the sensor.
    LogEvent.Logon logon =
        userOf(record)
            .logon(record, ends, record.has(OUTCOME, "success"))
            .at(ends.servers().isEmpty() ? record.name(COMPUTER) : "");
    return record.has(PROTOCOL, "ntlm") || WINDOWS.isNtlm(record) ? logon.byNtlm() : logon;
  }
}
