package io.ringstream.ingest.format;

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
  private record Pair(String src, String dst) {}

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
          hosts(ends, LinkKinds.connection(protocol, port));
      case LogEvent.Alert(Ends ends) -> hosts(ends, LinkKinds.ALERT);
      case LogEvent.Question question -> question(question);
      case LogEvent.Answer answer -> answer(answer);
      case LogEvent.Visit visit -> visit(visit);
      case LogEvent.Logon logon -> logon(logon);
      case LogEvent.Other() -> packer.skip(SkipReason.OTHER_KIND);
    }
  }

  private void hosts(Ends ends, String ofKind) throws BadRecordException {
    join(host(ends.client()), host(ends.server()));
    finish(ends, ofKind, SkipReason.NO_ADDRESS);
  }

  private void question(LogEvent.Question question) throws BadRecordException {
    String client = host(question.ends().client());
    for (String name : question.names()) {
      join(client, EntityNameNormalizer.domain(name));
    }
    joinAnswers(question.names(), question.answers());
    finish(
        question.ends(),
        LinkKinds.DNS,
        client == null ? SkipReason.NO_ADDRESS : SkipReason.NO_NAME);
  }

  private void answer(LogEvent.Answer answer) throws BadRecordException {
    joinAnswers(answer.names(), answer.answers());
    finish(answer.ends(), LinkKinds.DNS, SkipReason.DNS_ANSWER);
  }

  private void joinAnswers(List<String> names, List<String> answers) {
    if (extras.contains(OptionalLinkKind.NAME_TO_ADDRESS) && !names.isEmpty()) {
      String name = EntityNameNormalizer.domain(names.getFirst());
      answers.forEach(answer -> join(name, EntityNameNormalizer.host(answer)));
    }
  }

  private void visit(LogEvent.Visit visit) throws BadRecordException {
    String client = host(visit.ends().client());
    String name = EntityNameNormalizer.server(visit.serverName());
    join(client, name);
    joinToServer(OptionalLinkKind.NAME_TO_ADDRESS, name, visit.ends());
    joinToServer(OptionalLinkKind.CLIENT_TO_SERVER, client, visit.ends());
    finish(visit.ends(), visit.kind(), client == null ? SkipReason.NO_ADDRESS : SkipReason.NO_NAME);
  }

  private void logon(LogEvent.Logon logon) throws BadRecordException {
    if (!logon.succeeded()) {
      packer.skip(SkipReason.FAILED_LOGON);
      return;
    }
    String address = host(logon.ends().client());
    // Windows gives a logon at the console this address, which would join those of every machine.
    String client =
        address != null && EntityNameNormalizer.isOfEveryMachine(address) ? null : address;
    String account = EntityNameNormalizer.account(logon.user(), logon.realm());
    join(account, client);
    joinToServer(OptionalLinkKind.ACCOUNT_TO_SERVER, account, logon.ends());
    joinToServer(OptionalLinkKind.CLIENT_TO_SERVER, client, logon.ends());
    finish(
        logon.ends(),
        LinkKinds.LOGON,
        account == null ? SkipReason.NO_ACCOUNT : SkipReason.NO_ADDRESS);
  }

  private void joinToServer(OptionalLinkKind extra, @Nullable String entity, Ends ends)
      throws BadRecordException {
    if (extras.contains(extra)) {
      join(entity, host(ends.server()));
    }
  }

  private void join(@Nullable String one, @Nullable String other) {
    if (one != null && other != null) {
      pairs.add(new Pair(one, other));
    }
  }

  /** Gives all of a record's links or none. */
  private void finish(Ends ends, String ofKind, SkipReason ifNone) throws BadRecordException {
    if (pairs.isEmpty()) {
      packer.skip(ifNone);
      return;
    }
    long timeMillis = TimestampParser.ofLog(ends.time());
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
  }

  /** A name that no link could have is passed over, for it should not cost the record its links. */
  private @Nullable LinkFieldBuffer sensorOf(Ends ends) {
    try {
      return EntityNameNormalizer.isBlank(ends.sensor()) ? null : sensor.set(ends.sensor());
    } catch (BadRecordException _) {
      return null;
    }
  }

  private static @Nullable String host(String address) throws BadRecordException {
    String host = EntityNameNormalizer.host(address);
    if (host == null && !EntityNameNormalizer.isBlank(address)) {
      throw new BadRecordException("an address is neither IPv4 nor IPv6");
    }
    return host;
  }
}
