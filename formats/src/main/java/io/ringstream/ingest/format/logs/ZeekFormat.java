package io.ringstream.ingest.format.logs;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.field.EntityNameNormalizer;
import io.ringstream.ingest.format.field.LinkKinds;
import io.ringstream.ingest.format.logs.LogEvent.Ends;
import io.ringstream.ingest.format.logs.LogSchema.Field;
import java.util.List;
import java.util.Set;

/** Parses Zeek's logs. Its JSON and its TSV have the same fields. */
public final class ZeekFormat implements LogFormat {
  private static final Set<String> KINDS =
      Set.of("conn", "dns", "ssl", "quic", "http", "kerberos", "ntlm", "rdp", "ssh", "smb", "dce");

  /** Any other result says why the server refused the session. */
  private static final Set<String> RDP_ACCEPTED = Set.of("", "Success", "encrypted");

  private static final CharMatcher NOT_A_LETTER = CharMatcher.inRange('a', 'z').negate();

  private static final Set<String> LOGON_PORTS = Set.of("88", "135", "139", "445");

  /** The kind of a record that is known to give no link. */
  private static final String OTHER = "other";

  private static final LogSchema SCHEMA = new LogSchema();
  private static final Field PATH = SCHEMA.field("_path", "@stream");
  private static final Field TIME = SCHEMA.field("ts");
  private static final Field TIMES = SCHEMA.field("ts", "_write_ts", "@timestamp");
  private static final Field CLIENT = SCHEMA.field("id.orig_h", "id_orig_h");
  private static final Field SERVER = SCHEMA.field("id.resp_h", "id_resp_h");
  private static final Field SERVER_PORT = SCHEMA.field("id.resp_p", "id_resp_p");
  private static final Field PROTOCOL = SCHEMA.field("proto");
  private static final Field SENSOR = SCHEMA.field("_system_name", "_node_name");
  private static final Field QUERY = SCHEMA.field("query");
  private static final Field ANSWERS = SCHEMA.field("answers");
  private static final Field TLS_NAME = SCHEMA.field("server_name");
  private static final Field HTTP_HOST = SCHEMA.field("host");
  private static final Field PRINCIPAL = SCHEMA.field("client");
  private static final Field USER = SCHEMA.field("username");
  private static final Field REALM = SCHEMA.field("domainname");
  private static final Field SERVER_SHORT_NAME = SCHEMA.field("server_nb_computer_name");
  private static final Field SERVER_WHOLE_NAME = SCHEMA.field("server_dns_computer_name");
  private static final Field SUCCESS = SCHEMA.field("success");
  private static final Field SSH_SUCCESS = SCHEMA.field("auth_success");
  private static final Field RDP_RESULT = SCHEMA.field("result");

  /** Where a shipper writes its machine's name, in place of what http.log has under host. */
  private static final Field SHIPPERS_HOST =
      SCHEMA.field("host.name", "host.hostname", "host.id", "host.ip", "host.architecture");

  private static final Field SHIPPER =
      SCHEMA.field("agent.name", "agent.hostname", "beat.name", "beat.hostname");

  // Fields that give away the kind of a record which does not state it.
  private static final Field OF_CONN = SCHEMA.field("conn_state", "orig_pkts");
  private static final Field OF_DNS = SCHEMA.field("query", "trans_id");
  private static final Field OF_SSL = SCHEMA.field("server_name", "established");
  private static final Field OF_SIP = SCHEMA.field("call_id", "request_from", "response_from");
  private static final Field OF_HTTP = SCHEMA.field("uri", "status_code", "request_body_len");
  private static final Field OF_KERBEROS = SCHEMA.field("request_type");
  private static final Field OF_NTLM = SCHEMA.field("domainname", "server_nb_computer_name");
  private static final Field OF_SSH = SCHEMA.field("auth_attempts", "auth_success", "host_key_alg");
  private static final Field OF_RDP = SCHEMA.field("security_protocol", "cert_count");
  private static final Field OF_SMB =
      SCHEMA.field("share_type", "times.modified", "times_modified", "prev_name");
  private static final Field OF_DCE_RPC = SCHEMA.field("named_pipe");

  // These do so only if no field of another log is there.
  private static final Field LIKE_CONN =
      SCHEMA.field("service", "duration", "orig_bytes", "resp_bytes", "history");
  private static final Field LIKE_KERBEROS = SCHEMA.field("error_msg", "till", "forwardable");
  private static final Field LIKE_RDP = SCHEMA.field("cookie", "keyboard_layout");
  private static final Field ENDPOINT = SCHEMA.field("endpoint");
  private static final Field OPERATION = SCHEMA.field("operation");
  private static final Field ACTION = SCHEMA.field("action");

  private static final Field LEVEL = SCHEMA.field("level");
  private static final Field NODE = SCHEMA.field("node");
  private static final Field MESSAGE = SCHEMA.field("message");
  private static final Field NOTE = SCHEMA.field("note");
  private static final Field OPTION = SCHEMA.field("id");
  private static final Field OLD_VALUE = SCHEMA.field("old_value");
  private static final Field NEW_VALUE = SCHEMA.field("new_value");
  private static final Field BOUNDS = SCHEMA.field("bounds");
  private static final Field OBSERVATIONS = SCHEMA.field("observations");

  /** Fields of Zeek's logs that give no link, which hardly any other program writes. */
  private static final Field OF_OTHER_LOGS =
      fieldOfAny(
          """
          fuid conn_uids uids certificate.version certificate_version pkts_proc percent_lost
          compile_ts software_type port_num issuer_subject hashAlgorithm notice suppress_for
          metric_type analyzer_kind seen.indicator tunnel_type ty init kuid gaps events_proc
          first_bytes""");

  /** The same for its other logs of connections, which the client's field shows to be Zeek's. */
  private static final Field OF_OTHER_PROTOCOLS =
      fieldOfAny(
          """
          note peer analyzer failure_reason command cmd reply_code helo mailfrom trans_depth call_id
          community get_requests stratum facility func fc_request fc_reply nick request_p bound_p
          request.host request.name client_major_version framed_addr mac message_id opcode
          connect_status topic client_initial_dcid subprotocol frontend backend""");

  private static Field fieldOfAny(String paths) {
    return SCHEMA.field(paths.split("\\s"));
  }

  /** The kind of log that has these columns, or the empty string if they do not show one. */
  public static String pathOfColumns(List<String> titles) {
    LogFieldValues full = SCHEMA.newValues();
    titles.stream()
        .mapToInt(SCHEMA::slotOf)
        .filter(slot -> slot != LogSchema.UNWANTED)
        .forEach(slot -> full.add(slot, "any"));
    String path = pathByShape(full);
    // In a row, no shipper can have written the column host.
    return path.isEmpty() && full.has(CLIENT) && full.has(HTTP_HOST) ? "http" : path;
  }

  @Override
  public Outcome outcome(LogFieldValues record) {
    String rdpResult = record.has(OF_RDP) ? record.one(RDP_RESULT) : "";
    boolean hasFailed =
        record.has(SSH_SUCCESS, "false")
            || record.has(SSH_SUCCESS, "F")
            || !RDP_ACCEPTED.contains(rdpResult);
    return hasFailed ? Outcome.FAILED_LOGON : Outcome.SUCCEEDED;
  }

  @Override
  public LogSchema schema() {
    return SCHEMA;
  }

  @Override
  public LogEvent event(LogFieldValues record) throws BadRecordException {
    // A log that states its kind need have no times: loaded_scripts, which every sensor writes.
    // Shippers move the time to @timestamp, but any log has that.
    if (!record.has(TIME) && !record.has(PATH) && !(record.has(TIMES) && record.has(CLIENT))) {
      throw new BadRecordException("ts is missing, so this is not a Zeek record");
    }
    var ends =
        new Ends(
            record.oneOfEach(TIMES), record.all(CLIENT), record.all(SERVER), record.one(SENSOR));
    boolean succeeded = record.has(SUCCESS, "true") || record.has(SUCCESS, "T");
    String kind = kindOf(record);
    return switch (kind) {
      case "conn" -> new LogEvent.Connection(ends, record.one(PROTOCOL), record.one(SERVER_PORT));
      case "dns" -> new LogEvent.Question(ends, record.all(QUERY), record.all(ANSWERS));
      case "ssl", "quic" -> new LogEvent.Visit(ends, LinkKinds.TLS, record.one(TLS_NAME));
      case "http" -> new LogEvent.Visit(ends, LinkKinds.HTTP, serverName(record));
      case "kerberos" -> new LogEvent.Logon(ends, record.one(PRINCIPAL), "", succeeded);
      case "ntlm" ->
          new LogEvent.Logon(ends, record.one(USER), record.one(REALM), succeeded)
              .byNtlm()
              .at(ownerOfNtlmAccount(record));
      case "rdp", "ssh", "smb" -> new LogEvent.Connection(ends, kind, "");
      case "dce" -> new LogEvent.Connection(ends, "dce-rpc", "");
      case "" ->
          throw new BadRecordException(
              "it has no _path or #path, and its fields do not show which of Zeek's logs it is from, if any");
      default -> new LogEvent.Other();
    };
  }

  /** The server's name, if the account is one of its own. The assets may complete a short one. */
  private static String ownerOfNtlmAccount(LogFieldValues record) {
    return record.has(SERVER_SHORT_NAME, record.one(REALM))
        ? record.one(record.has(SERVER_WHOLE_NAME) ? SERVER_WHOLE_NAME : SERVER_SHORT_NAME)
        : "";
  }

  private static String serverName(LogFieldValues record) throws BadRecordException {
    String name = record.one(HTTP_HOST);
    if (name.isEmpty() ? record.has(SHIPPERS_HOST) : record.has(SHIPPER, name)) {
      throw new BadRecordException(
          "a shipper has put its own host in place of the server's name, so send the log's lines undecoded");
    }
    return name;
  }

  /**
   * Filters and packages write logs of the usual kinds under other paths, such as {@code
   * conn-local}, {@code dns_red}, {@code http2} or {@code myconn}. The fields alone do not decide,
   * since unrelated logs also have a {@code query} or a {@code uri}.
   */
  private static String kindOf(LogFieldValues record) {
    String path = Ascii.toLowerCase(record.one(PATH));
    int end = NOT_A_LETTER.indexIn(path);
    String firstWord = end < 0 ? path : path.substring(0, end);
    if (KINDS.contains(firstWord)) {
      return firstWord;
    }
    String shape = pathByShape(record);
    return path.isEmpty() || (!shape.isEmpty() && path.contains(shape)) ? shape : OTHER;
  }

  private static String pathByShape(LogFieldValues record) {
    if (record.has(OF_CONN)) {
      return "conn";
    } else if (record.has(OF_DNS)) {
      return "dns";
    } else if (record.has(OF_SSL)) {
      return "ssl";
    } else if (record.has(OF_HTTP) && !record.has(OF_SIP)) {
      return "http";
    } else if (record.has(OF_KERBEROS)) {
      return "kerberos";
    } else if (record.has(OF_NTLM) || (record.has(USER) && record.has(SUCCESS))) {
      return "ntlm";
    } else if (record.has(OF_SSH)) {
      return "ssh";
    } else if (record.has(OF_RDP)) {
      return "rdp";
    } else if (record.has(OF_SMB)) {
      return "smb";
    } else if (record.has(OF_DCE_RPC)) {
      return "dce";
    }
    return record.has(OF_OTHER_LOGS) ? OTHER : pathByWeakerSigns(record);
  }

  private static String pathByWeakerSigns(LogFieldValues record) {
    if (!record.has(CLIENT)) {
      return isOfZeekItself(record) ? OTHER : "";
    } else if (record.has(PROTOCOL) && record.has(LIKE_CONN)) {
      return "conn";
    } else if (record.one(ACTION).startsWith("SMB::")) {
      return "smb";
    } else if (record.has(LIKE_KERBEROS) || (record.has(PRINCIPAL) && record.has(SUCCESS))) {
      return "kerberos";
    } else if (record.has(LIKE_RDP)) {
      return "rdp";
    }
    // Zeek logs a session of Kerberos or NTLM even if it saw nothing but its ends.
    boolean isEmptyLogon = !record.has(PROTOCOL) && LOGON_PORTS.contains(record.one(SERVER_PORT));
    boolean isCall =
        isEmptyLogon
            ? record.has(ENDPOINT) || record.has(OPERATION)
            : record.has(ENDPOINT) && record.has(OPERATION);
    if (isCall) {
      return "dce";
    }
    return isEmptyLogon || record.has(OF_OTHER_PROTOCOLS) ? OTHER : "";
  }

  /**
   * Its logs reporter, signatures, telemetry_histogram, config, cluster and known_hosts have no
   * field that other programs would not write too.
   */
  private static boolean isOfZeekItself(LogFieldValues record) {
    int others = record.fieldCount() - record.oneOfEach(TIMES).size();
    return record.one(LEVEL).startsWith("Reporter::")
        || record.one(NOTE).startsWith("Signatures::")
        || (record.has(BOUNDS) && record.has(OBSERVATIONS))
        || (record.one(OPTION).contains("::") && record.has(OLD_VALUE) && record.has(NEW_VALUE))
        || (others == 2 && record.has(NODE) && record.has(MESSAGE))
        || (others == 1 && EntityNameNormalizer.host(record.one(HTTP_HOST)) != null);
  }
}
