package io.ringstream.ingest.format;

import static io.ringstream.ingest.format.field.TimestampParser.FIRST_LIKELY_MILLIS;

import io.ringstream.ingest.format.field.AccountNames;
import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.field.EntityNameNormalizer;
import io.ringstream.ingest.format.field.LinkFieldBuffer;
import io.ringstream.ingest.format.field.LinkKinds;
import io.ringstream.ingest.format.field.TimestampParser;
import io.ringstream.ingest.format.logs.LogEvent;
import io.ringstream.ingest.format.logs.LogEvent.Ends;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Converts a log event into links, as the table in docs/formats.md specifies. */
final class EventToLinks {
  private static final String EARLY_WARNING =
      "Some records have no time later than 1973. Their links were saved with those dates, so a cut by age will drop them. Check the sensor's clock.";

  private record Pair(String src, String dst) {}

  private interface Normalizer {
    @Nullable String entityOf(String value) throws BadRecordException;
  }

  private final ParsedBodyBuilder packer;
  private final Set<OptionalLinkKind> extras = EnumSet.noneOf(OptionalLinkKind.class);
  private final LinkFieldBuffer src = LinkFieldBuffer.name("a name");
  private final LinkFieldBuffer dst = LinkFieldBuffer.name("a name");
  private final LinkFieldBuffer sensor = LinkFieldBuffer.sensor();
  private final LinkFieldBuffer kind = LinkFieldBuffer.kind();
  private final List<Pair> pairs = new ArrayList<>();

  EventToLinks(ParsedBodyBuilder packer, Set<String> extras) {
    this.packer = packer;
    extras.forEach(extra -> this.extras.add(OptionalLinkKind.named(extra)));
  }

  void apply(LogEvent event) throws BadRecordException {
    pairs.clear();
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
    join(hosts(ends.clients()), hosts(ends.servers()));
    finish(ends, ofKind, SkipReason.NO_ADDRESS);
  }

  private void question(LogEvent.Question question) throws BadRecordException {
    List<String> clients = hosts(question.ends().clients());
    List<String> names = entities(question.names(), EntityNameNormalizer::domain);
    joinToNames(question.ends(), clients, names);
    joinAnswers(question.names(), question.answers());
    finish(
        question.ends(),
        LinkKinds.DNS,
        clients.isEmpty() ? SkipReason.NO_ADDRESS : SkipReason.NO_NAME);
  }

  private void answer(LogEvent.Answer answer) throws BadRecordException {
    joinAnswers(answer.names(), answer.answers());
    finish(answer.ends(), LinkKinds.DNS, SkipReason.DNS_ANSWER);
  }

  private void joinAnswers(List<String> names, List<String> answers) throws BadRecordException {
    if (extras.contains(OptionalLinkKind.NAME_TO_ADDRESS) && !names.isEmpty()) {
      join(
          entities(names.subList(0, 1), EntityNameNormalizer::domain),
          entities(answers, EntityNameNormalizer::host));
    }
  }

  private void visit(LogEvent.Visit visit) throws BadRecordException {
    List<String> clients = hosts(visit.ends().clients());
    List<String> name = entities(List.of(visit.serverName()), EntityNameNormalizer::server);
    joinToNames(visit.ends(), clients, name);
    joinToServers(OptionalLinkKind.NAME_TO_ADDRESS, name, visit.ends());
    joinToServers(OptionalLinkKind.CLIENT_TO_SERVER, clients, visit.ends());
    finish(
        visit.ends(), visit.kind(), clients.isEmpty() ? SkipReason.NO_ADDRESS : SkipReason.NO_NAME);
  }

  private void logon(LogEvent.Logon logon) throws BadRecordException {
    if (!logon.succeeded()) {
      packer.skip(SkipReason.FAILED_LOGON);
      return;
    }
    List<String> clients = hosts(logon.ends().clients());
    String name = AccountNames.of(logon.user(), logon.realm());
    List<String> account = name == null ? List.of() : List.of(packer.realms().nameOf(name));
    join(account, clients);
    joinToServers(OptionalLinkKind.ACCOUNT_TO_SERVER, account, logon.ends());
    boolean isAccountLinked = !pairs.isEmpty();
    joinToServers(OptionalLinkKind.CLIENT_TO_SERVER, clients, logon.ends());
    finish(
        logon.ends(),
        LinkKinds.LOGON,
        account.isEmpty() ? SkipReason.NO_ACCOUNT : SkipReason.NO_ADDRESS);
    if (name != null && isAccountLinked) {
      packer.realms().noteUsed(AccountNames.realmOf(name));
    }
  }

  /**
   * A name that was asked for over loopback, as through a local resolver or proxy, is linked to
   * itself. That joins nobody, and a watch on the name still sees it.
   */
  private void joinToNames(Ends ends, List<String> clients, List<String> names)
      throws BadRecordException {
    if (clients.isEmpty() && !ends.clients().isEmpty()) {
      names.forEach(name -> pairs.add(new Pair(name, name)));
    } else {
      join(clients, names);
    }
  }

  private void joinToServers(OptionalLinkKind extra, List<String> entities, Ends ends)
      throws BadRecordException {
    if (extras.contains(extra)) {
      join(entities, hosts(ends.servers()));
    }
  }

  private void join(List<String> sources, List<String> destinations) throws BadRecordException {
    if (sources.size() > 1 && destinations.size() > 1) {
      throw new BadRecordException(
          "both ends have several values, and the record does not say which belong together");
    }
    for (String source : sources) {
      for (String destination : destinations) {
        pairs.add(new Pair(source, destination));
      }
    }
  }

  /** Gives all of a record's links or none. */
  private void finish(Ends ends, String ofKind, SkipReason ifNone) throws BadRecordException {
    if (pairs.isEmpty()) {
      packer.skip(ifNone);
      return;
    }
    long timeMillis = timeOf(ends);
    // The first pair is checked below, while nothing has been given yet.
    for (Pair pair : pairs.subList(1, pairs.size())) {
      src.set(pair.src());
      dst.set(pair.dst());
    }
    LinkFieldBuffer ownSensor = sensorOf(ends);
    kind.set(ofKind);
    for (Pair pair : pairs) {
      packer.link(src.set(pair.src()), dst.set(pair.dst()), timeMillis, ownSensor, List.of(), kind);
    }
    if (timeMillis < FIRST_LIKELY_MILLIS) {
      packer.warn(EARLY_WARNING);
    }
  }

  /** Returns the first of a record's times that is likely to be right, or else the latest. */
  private static long timeOf(Ends ends) throws BadRecordException {
    if (ends.times().isEmpty()) {
      throw new BadRecordException("time is missing");
    }
    long latestMillis = Long.MIN_VALUE;
    for (int at = 0; at < ends.times().size() && latestMillis < FIRST_LIKELY_MILLIS; at++) {
      latestMillis = Math.max(latestMillis, TimestampParser.ofLog(ends.times().get(at)));
    }
    return latestMillis;
  }

  /** A name that no link could have is passed over, for it should not cost the record its links. */
  private @Nullable LinkFieldBuffer sensorOf(Ends ends) {
    try {
      return EntityNameNormalizer.isBlank(ends.sensor()) ? null : sensor.set(ends.sensor());
    } catch (BadRecordException _) {
      return null;
    }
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
        entities.add(EntityNameNormalizer.atSite(packer.site(), entity));
      }
    }
    return entities;
  }

  private static String requireHost(String address) throws BadRecordException {
    String host = EntityNameNormalizer.host(address);
    if (host == null) {
      throw new BadRecordException("an address is neither IPv4 nor IPv6");
    }
    return host;
  }
}
