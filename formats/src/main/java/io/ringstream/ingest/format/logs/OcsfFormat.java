package io.ringstream.ingest.format.logs;

import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;
import io.ringstream.ingest.format.field.AccountNames;
import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.field.LinkKinds;
import io.ringstream.ingest.format.logs.LogEvent.Ends;
import io.ringstream.ingest.format.logs.LogSchema.Field;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.Set;

/** Parses events of the Open Cybersecurity Schema Framework. */
public final class OcsfFormat implements LogFormat {
  private static final String AUTHENTICATION = "3002";
  private static final String NETWORK_ACTIVITY = "4001";
  private static final String HTTP_ACTIVITY = "4002";
  private static final String DNS_ACTIVITY = "4003";
  private static final String RDP_ACTIVITY = "4005";
  private static final String SMB_ACTIVITY = "4006";
  private static final String SSH_ACTIVITY = "4007";
  private static final String FTP_ACTIVITY = "4008";
  private static final String SUCCESS = "1";
  private static final String REFUSE = "5";
  private static final int MAX_OFFSET_MINUTES = 1080;
  private static final Set<String> DENIED = Set.of("2", "Denied");
  private static final Set<String> BLOCKING =
      Set.of("2", "Blocked", "6", "Dropped", "25", "Rejected");

  /** With no id, or the id of "Unknown" or "Other", the name beside it decides. */
  private static final Set<String> UNSTATED = Set.of("", "0", "99");

  private static final Set<String> NTLM = Set.of("1", "NTLM");

  /** Logon, and the two kinds of Kerberos ticket. */
  private static final Set<String> LOGON_ACTIVITIES = Set.of("1", "3", "4");

  private static final LogSchema SCHEMA = new LogSchema();
  private static final Field CLASS = SCHEMA.field("class_uid");
  private static final Field ACTIVITY = SCHEMA.field("activity_id");
  private static final Field ACTIVITY_NAME = SCHEMA.field("activity_name");
  private static final Field ACTION = SCHEMA.field("action_id", "action");
  private static final Field DISPOSITION = SCHEMA.field("disposition_id", "disposition");
  private static final Field STATUS = SCHEMA.field("status_id");
  private static final Field STATUS_NAME = SCHEMA.field("status");
  private static final Field OFFSET_MINUTES = SCHEMA.field("timezone_offset");
  private static final Field START = SCHEMA.field("start_time", "start_time_dt");
  private static final Field TIMES =
      SCHEMA.field("time", "time_dt", "end_time", "metadata.logged_time");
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
  private static final Field APPLICATION =
      SCHEMA.field("app_protocol_name", "app_name", "dst_endpoint.svc_name");
  private static final Field URL_HOST = SCHEMA.field("http_request.url.hostname", "url.hostname");
  private static final Field URL = SCHEMA.field("http_request.url.url_string", "url.url_string");
  private static final Field HOST_HEADER =
      SCHEMA.header(WebRequests.HOST_HEADERS, "http_request.http_headers");
  private static final Field SERVER_NAME =
      SCHEMA.field("dst_endpoint.hostname", "tls.sni", "dst_endpoint.domain");
  private static final Field COMPUTER =
      SCHEMA.field("dst_endpoint.hostname", "dst_endpoint.ip", "device.hostname");
  private static final Field VENDOR = SCHEMA.field("metadata.product.vendor_name");
  private static final Field AUTH_PROTOCOL = SCHEMA.field("auth_protocol_id", "auth_protocol");
  private static final UserFields USER = user("user.");
  private static final UserFields ACTOR = user("actor.user.");

  private static UserFields user(String prefix) {
    return new UserFields(
        SCHEMA.field(prefix + "name"),
        SCHEMA.field(prefix + "domain"),
        SCHEMA.field(prefix + "email_addr"),
        SCHEMA.field(prefix + "uid", prefix + "uid_alt"),
        SCHEMA.field(prefix + "full_name", prefix + "display_name"));
  }

  @Override
  public Outcome outcome(LogFieldValues record) {
    boolean isRefused = record.has(CLASS, NETWORK_ACTIVITY) && record.has(ACTIVITY, REFUSE);
    return isRefused
            || DENIED.contains(record.one(ACTION))
            || BLOCKING.contains(record.one(DISPOSITION))
        ? Outcome.BLOCKED
        : Outcome.SUCCEEDED;
  }

  @Override
  public String zone(LogFieldValues record) {
    Integer minutes = Ints.tryParse(record.one(OFFSET_MINUTES));
    return minutes == null || minutes < -MAX_OFFSET_MINUTES || minutes > MAX_OFFSET_MINUTES
        ? ""
        : ZoneOffset.ofTotalSeconds(60 * minutes).getId();
  }

  @Override
  public LogSchema schema() {
    return SCHEMA;
  }

  @Override
  public LogEvent event(LogFieldValues record) throws BadRecordException {
    var ends =
        new Ends(
            Ends.timesOfFlow(record.oneOfEach(START), record.oneOfEach(TIMES)),
            record.all(SOURCE),
            record.all(DESTINATION),
            record.one(SENSOR));
    return switch (record.one(CLASS)) {
      case NETWORK_ACTIVITY -> traffic(record, ends);
      case RDP_ACTIVITY, SMB_ACTIVITY, SSH_ACTIVITY, FTP_ACTIVITY -> connection(record, ends);
      case HTTP_ACTIVITY -> {
        String requested = requestedServer(record);
        yield new LogEvent.Visit(
            ends, LinkKinds.HTTP, requested.isEmpty() ? record.name(SERVER_NAME) : requested);
      }
      case DNS_ACTIVITY ->
          new LogEvent.Question(
              ends.towardResolver(record.one(SOURCE_PORT), record.one(DESTINATION_PORT)),
              record.all(QUERY),
              record.all(ANSWERS));
      case AUTHENTICATION -> isLogon(record) ? logon(record, ends) : new LogEvent.Other();
      case "" -> throw new BadRecordException("class_uid is missing, so this is not an OCSF event");
      default -> new LogEvent.Other();
    };
  }

  private static LogEvent traffic(LogFieldValues record, Ends ends) {
    if (record.hasName(TLS_NAME)) {
      return new LogEvent.Visit(ends, LinkKinds.TLS, record.name(TLS_NAME));
    }
    String requested = requestedServer(record);
    if (!requested.isEmpty()) {
      return new LogEvent.Visit(ends, LinkKinds.HTTP, requested);
    }
    Optional<String> webKind = WebRequests.kindOf(record.oneOfEach(APPLICATION));
    return webKind.isPresent() && record.hasName(SERVER_NAME)
        ? new LogEvent.Visit(ends, webKind.get(), record.name(SERVER_NAME))
        : connection(record, ends);
  }

  private static LogEvent connection(LogFieldValues record, Ends ends) {
    return new LogEvent.Connection(ends, record.one(PROTOCOL), record.one(DESTINATION_PORT));
  }

  /** The server that the client named in its request, or the empty string. */
  private static String requestedServer(LogFieldValues record) {
    if (record.hasName(URL_HOST)) {
      return record.name(URL_HOST);
    }
    return record.has(HOST_HEADER)
        ? record.one(HOST_HEADER)
        : WebRequests.serverIn(record.one(URL));
  }

  private static boolean isLogon(LogFieldValues record) {
    String activity = record.one(ACTIVITY);
    return UNSTATED.contains(activity)
        ? record.has(ACTIVITY_NAME, "Logon")
        : LOGON_ACTIVITIES.contains(activity);
  }

  private static LogEvent logon(LogFieldValues record, Ends ends) {
    String status = record.one(STATUS);
    boolean succeeded =
        UNSTATED.contains(status) ? record.has(STATUS_NAME, "Success") : status.equals(SUCCESS);
    UserFields user = USER.hasNameOrEmail(record) || USER.hasDistinctId(record) ? USER : ACTOR;
    LogEvent.Logon logon = user.logon(record, ends, succeeded).at(record.name(COMPUTER));
    if (NTLM.contains(record.one(AUTH_PROTOCOL))) {
      return logon.byNtlm();
    }
    return mayBeTenant(record, logon) ? logon.at("") : logon;
  }

  /** Whether the server bears the realm's name, as acme.okta.com does, and no sign of Windows. */
  private static boolean mayBeTenant(LogFieldValues record, LogEvent.Logon logon) {
    String account = AccountNames.of(logon.user(), logon.realm());
    return account != null
        && !AccountNames.isLocal(account)
        && Ascii.toLowerCase(logon.computer()).startsWith(AccountNames.realmOf(account) + ".")
        && !logon.sid().startsWith("S-1-5-")
        && !record.has(VENDOR, "Microsoft");
  }
}
