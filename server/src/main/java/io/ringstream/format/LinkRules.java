package io.ringstream.format;

import io.ringstream.format.Event.Ends;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which links each event gives: the table in docs/formats.md. */
final class LinkRules {
  private record Pair(String src, String dst) {}

  private final Packer packer;
  private final Set<Extra> extras = EnumSet.noneOf(Extra.class);
  private final LinkField src = LinkField.name("a name");
  private final LinkField dst = LinkField.name("a name");
  private final LinkField sensor = LinkField.sensor();
  private final LinkField kind = LinkField.kind();
  private final List<Pair> pairs = new ArrayList<>();

  LinkRules(Packer packer, Set<String> extras) {
    this.packer = packer;
    extras.forEach(extra -> this.extras.add(Extra.named(extra)));
  }

  void apply(Event event) throws Unreadable {
    pairs.clear();
    switch (event) {
      case Event.Connection(Ends ends, String protocol, String port) ->
          hosts(ends, Kinds.connection(protocol, port));
      case Event.Alert(Ends ends) -> hosts(ends, Kinds.ALERT);
      case Event.Question question -> question(question);
      case Event.Answer answer -> answer(answer);
      case Event.Visit visit -> visit(visit);
      case Event.Logon logon -> logon(logon);
      case Event.Other() -> packer.skip(Skip.OTHER_KIND);
    }
  }

  private void hosts(Ends ends, String ofKind) throws Unreadable {
    join(host(ends.client()), host(ends.server()));
    finish(ends, ofKind, Skip.NO_ADDRESS);
  }

  private void question(Event.Question question) throws Unreadable {
    String client = host(question.ends().client());
    for (String name : question.names()) {
      join(client, Names.domain(name));
    }
    joinAnswers(question.names(), question.answers());
    finish(question.ends(), Kinds.DNS, client == null ? Skip.NO_ADDRESS : Skip.NO_NAME);
  }

  private void answer(Event.Answer answer) throws Unreadable {
    joinAnswers(answer.names(), answer.answers());
    finish(answer.ends(), Kinds.DNS, Skip.DNS_ANSWER);
  }

  private void joinAnswers(List<String> names, List<String> answers) {
    if (extras.contains(Extra.NAME_TO_ADDRESS) && !names.isEmpty()) {
      String name = Names.domain(names.getFirst());
      answers.forEach(answer -> join(name, Names.host(answer)));
    }
  }

  private void visit(Event.Visit visit) throws Unreadable {
    String client = host(visit.ends().client());
    String name = Names.server(visit.serverName());
    join(client, name);
    joinToServer(Extra.NAME_TO_ADDRESS, name, visit.ends());
    joinToServer(Extra.CLIENT_TO_SERVER, client, visit.ends());
    finish(visit.ends(), visit.kind(), client == null ? Skip.NO_ADDRESS : Skip.NO_NAME);
  }

  private void logon(Event.Logon logon) throws Unreadable {
    if (!logon.succeeded()) {
      packer.skip(Skip.FAILED_LOGON);
      return;
    }
    String address = host(logon.ends().client());
    // Windows gives a logon at the console this address, which would join those of every machine.
    String client = address != null && Names.isLoopback(address) ? null : address;
    String account = Names.account(logon.user(), logon.realm());
    join(account, client);
    joinToServer(Extra.ACCOUNT_TO_SERVER, account, logon.ends());
    joinToServer(Extra.CLIENT_TO_SERVER, client, logon.ends());
    finish(logon.ends(), Kinds.LOGON, account == null ? Skip.NO_ACCOUNT : Skip.NO_ADDRESS);
  }

  private void joinToServer(Extra extra, @Nullable String entity, Ends ends) throws Unreadable {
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
  private void finish(Ends ends, String ofKind, Skip ifNone) throws Unreadable {
    if (pairs.isEmpty()) {
      packer.skip(ifNone);
      return;
    }
    long timeMillis = Times.ofLog(ends.time());
    // The first pair is checked below, while nothing has been given yet.
    for (Pair pair : pairs.subList(1, pairs.size())) {
      src.set(pair.src());
      dst.set(pair.dst());
    }
    LinkField ownSensor = sensorOf(ends);
    kind.set(ofKind);
    for (Pair pair : pairs) {
      packer.link(src.set(pair.src()), dst.set(pair.dst()), timeMillis, ownSensor, List.of(), kind);
    }
  }

  /** A name that no link could have is passed over, for it should not cost the record its links. */
  private @Nullable LinkField sensorOf(Ends ends) {
    try {
      return Names.isBlank(ends.sensor()) ? null : sensor.set(ends.sensor());
    } catch (Unreadable _) {
      return null;
    }
  }

  private static @Nullable String host(String address) throws Unreadable {
    String host = Names.host(address);
    if (host == null && !Names.isBlank(address)) {
      throw new Unreadable("an address is neither IPv4 nor IPv6");
    }
    return host;
  }
}
