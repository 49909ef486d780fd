package io.ringstream.ingest.format;

import static io.ringstream.ingest.format.field.TimestampParser.FIRST_LIKELY_MILLIS;

import io.ringstream.ingest.format.field.AccountNames;
import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.field.DeviceTimeParser;
import io.ringstream.ingest.format.field.EntityNameNormalizer;
import io.ringstream.ingest.format.field.LinkKinds;
import io.ringstream.ingest.format.field.OptionalLinkKind;
import io.ringstream.ingest.format.field.SkipReason;
import io.ringstream.ingest.format.field.TimestampParser;
import io.ringstream.ingest.format.logs.LogEvent;
import io.ringstream.ingest.format.logs.LogEvent.Ends;
import io.ringstream.ingest.format.logs.LogFieldValues;
import io.ringstream.ingest.format.logs.LogFormat;
import io.ringstream.ingest.format.logs.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts a log event into links, as the table in docs/formats.md specifies. */
final class EventToLinks {
  static final String BAD_ADDRESS = "an address is neither IPv4 nor IPv6";

  private interface Normalizer {
    @Nullable String entityOf(String value) throws BadRecordException;
  }

  private final ParsedBodyBuilder packer;
  private final RecordLinks links;
  private final DeviceTimeParser times;
  private final long lastLikelyMillis;

  /** The kind of all links of the current record. */
  private String kind = "";

  private String ownZone = "";

  EventToLinks(ParsedBodyBuilder packer, ParseOptions reading) {
    this.packer = packer;
    this.times = reading.times();
    this.lastLikelyMillis = reading.nowMillis() + TimestampParser.MAX_AHEAD_MILLIS;
    this.links = new RecordLinks(packer, reading, true);
  }

  void apply(LogFormat log, LogFieldValues record) throws BadRecordException {
    LogEvent event = log.event(record);
    ownZone = log.zone(record);
    Outcome outcome =
        switch (event) {
          case LogEvent.Logon logon -> logon.succeeded() ? Outcome.SUCCEEDED : Outcome.FAILED_LOGON;
          case LogEvent.Other() -> Outcome.SUCCEEDED;
          default -> log.outcome(record);
        };
    if (!links.begin(outcome)) {
      return;
    }
    switch (event) {
      case LogEvent.Connection(Ends ends, String protocol, String port) ->
          connect(ends, LinkKinds.connection(protocol, port));
      case LogEvent.Alert(Ends ends) -> connect(ends, LinkKinds.ALERT);
      case LogEvent.Question question -> question(question);
      case LogEvent.Answer answer -> answer(answer);
      case LogEvent.Visit visit -> visit(visit);
      case LogEvent.Logon logon -> logon(logon);
      case LogEvent.Other() -> packer.skip(SkipReason.OTHER_KIND);
    }
  }

  private void connect(Ends ends, String ofKind) throws BadRecordException {
    kind = ofKind;
    join(hosts(ends.clients()), hosts(ends.servers()));
    finish(ends, SkipReason.NO_ADDRESS);
  }

  private void question(LogEvent.Question question) throws BadRecordException {
    kind = LinkKinds.DNS;
    List<String> clients = hosts(question.ends().clients());
    List<String> names = entities(question.names(), EntityNameNormalizer::domain);
    joinToNames(question.ends(), clients, names);
    joinAnswers(question.names(), question.answers());
    finish(question.ends(), clients.isEmpty() ? SkipReason.NO_ADDRESS : SkipReason.NO_NAME);
  }

  private void answer(LogEvent.Answer answer) throws BadRecordException {
    kind = LinkKinds.DNS;
    joinAnswers(answer.names(), answer.answers());
    finish(answer.ends(), SkipReason.DNS_ANSWER);
  }

  private void joinAnswers(List<String> names, List<String> answers) throws BadRecordException {
    if (links.wants(OptionalLinkKind.NAME_TO_ADDRESS) && !names.isEmpty()) {
      join(
          entities(names.subList(0, 1), EntityNameNormalizer::domain),
          entities(answers, EntityNameNormalizer::host));
    }
  }

  private void visit(LogEvent.Visit visit) throws BadRecordException {
    kind = visit.kind();
    List<String> clients = hosts(visit.ends().clients());
    List<String> name = entities(List.of(visit.serverName()), EntityNameNormalizer::server);
    joinToNames(visit.ends(), clients, name);
    joinToServers(OptionalLinkKind.NAME_TO_ADDRESS, name, visit.ends());
    joinToServers(OptionalLinkKind.CLIENT_TO_SERVER, clients, visit.ends());
    finish(visit.ends(), clients.isEmpty() ? SkipReason.NO_ADDRESS : SkipReason.NO_NAME);
  }

  private void logon(LogEvent.Logon logon) throws BadRecordException {
    kind = LinkKinds.LOGON;
    List<String> clients = hosts(logon.ends().clients());
    String name = AccountNames.of(logon.user(), logon.realm());
    List<String> account = name == null ? List.of() : List.of(name);
    join(account, clients);
    joinToServers(OptionalLinkKind.ACCOUNT_TO_SERVER, account, logon.ends());
    joinToServers(OptionalLinkKind.CLIENT_TO_SERVER, clients, logon.ends());
    if (name != null && links.wantsComputer()) {
      links.setComputer(ownerOf(name, logon));
    }
    if (links.wantsSid()) {
      links.setSid(logon.sid());
    }
    finish(logon.ends(), account.isEmpty() ? SkipReason.NO_ACCOUNT : SkipReason.NO_ADDRESS);
  }

  /** The machine of a local account. On the network, a client sends its own workgroup. */
  private String ownerOf(String account, LogEvent.Logon logon) {
    var machines = new ArrayList<>(List.of(logon.computer()));
    machines.addAll(
        AccountNames.hasNoDomain(account) ? logon.ends().clients() : logon.ends().servers());
    return machines.stream()
        .map(EntityNameNormalizer::machine)
        .filter(it -> it != null && !EntityNameNormalizer.isOfEveryMachine(it))
        .findFirst()
        .orElse("");
  }

  /**
   * A name that was asked for over loopback, as through a local resolver or proxy, is linked to
   * itself. That joins nobody, and a watch on the name still sees it.
   */
  private void joinToNames(Ends ends, List<String> clients, List<String> names)
      throws BadRecordException {
    if (clients.isEmpty() && !ends.clients().isEmpty()) {
      for (String name : names) {
        join(List.of(name), List.of(name));
      }
    } else {
      join(clients, names);
    }
  }

  private void joinToServers(OptionalLinkKind extra, List<String> entities, Ends ends)
      throws BadRecordException {
    if (links.wants(extra)) {
      join(entities, hosts(ends.servers()));
    }
  }

  private void join(List<String> sources, List<String> destinations) throws BadRecordException {
    links.join(sources, destinations, kind, List.of());
  }

  private void finish(Ends ends, SkipReason ifNone) throws BadRecordException {
    if (links.isEmpty()) {
      packer.skip(ifNone);
    } else {
      links.finish(timeOf(ends), ends.sensor());
    }
  }

  /**
   * Returns the first of a record's times that is likely to be right, or else the least unlikely.
   */
  private long timeOf(Ends ends) throws BadRecordException {
    if (ends.times().isEmpty()) {
      throw new BadRecordException("time is missing");
    }
    long bestMillis = Long.MIN_VALUE;
    for (String time : ends.times()) {
      long millis =
          TimestampParser.ofLog(
              DeviceTimeParser.isLocal(time) ? times.inOwnZone(ownZone).zoned(time) : time);
      if (millis >= FIRST_LIKELY_MILLIS && millis <= lastLikelyMillis) {
        return millis;
      } else if (bestMillis < FIRST_LIKELY_MILLIS) {
        bestMillis = Math.max(bestMillis, millis);
      }
    }
    return bestMillis;
  }

  /** Returns each host of these addresses once, and leaves out loopback. */
  private List<String> hosts(List<String> addresses) throws BadRecordException {
    List<String> hosts = entities(addresses, EventToLinks::requireHost);
    return hosts.size() < 2 ? hosts : hosts.stream().distinct().toList();
  }

  /** Returns the hosts or domains that these values name, and leaves out loopback. */
  private List<String> entities(List<String> values, Normalizer normalizer)
      throws BadRecordException {
    var entities = new ArrayList<String>(values.size());
    for (String value : values) {
      String entity = normalizer.entityOf(value);
      if (entity != null && !EntityNameNormalizer.isOfEveryMachine(entity)) {
        entities.add(entity);
      }
    }
    return entities;
  }

  private static String requireHost(String address) throws BadRecordException {
    String host = EntityNameNormalizer.hostOfEndpoint(address);
    if (host == null) {
      throw new BadRecordException(BAD_ADDRESS);
    }
    return host;
  }
}
