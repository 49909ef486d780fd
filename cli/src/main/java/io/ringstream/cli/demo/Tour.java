package io.ringstream.cli.demo;

import static io.ringstream.cli.demo.Intrusion.BUILD_SERVER;
import static io.ringstream.cli.demo.Intrusion.COMMAND_SERVER;
import static io.ringstream.cli.demo.Intrusion.STOLEN_ACCOUNT;
import static io.ringstream.cli.demo.Intrusion.TAG;
import static io.ringstream.cli.demo.Traffic.FINANCE_SERVER;
import static io.ringstream.cli.demo.Traffic.LEGAL_SERVER;

import io.ringstream.api.Answer;
import io.ringstream.api.Link;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.ChangeFeed;
import io.ringstream.client.Producer;
import io.ringstream.client.Ringstream;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** What the demo shows. It goes through the same commands that the reader will type. */
final class Tour {
  private static final int HISTORY_LINKS = 256_000;
  private static final int FIRST_STEP_LINKS = 1000;
  private static final int LIVE_LINKS_PER_TICK = 100;
  private static final Duration TICK = Duration.ofMillis(100);
  private static final int MOST_TICKS_FOR_AN_ALERT = 600;
  private static final String VIEW = "lateral";
  private static final String ROW = "  %10s %10s %10s %10s";

  private final Ringstream cluster;
  private final Terminal terminal;
  private final TypedCommands commands;
  private final Duration pause;
  private final Traffic traffic = new Traffic();

  /** What to do once all has been shown, while traffic still flows. */
  interface Encore {
    void play(Future<?> stream) throws InterruptedException;
  }

  /** {@code pause} is the time that a reader is given for each step. */
  Tour(Ringstream cluster, Terminal terminal, TypedCommands commands, Duration pause) {
    this.cluster = cluster;
    this.terminal = terminal;
    this.commands = commands;
    this.pause = pause;
  }

  void give(Encore encore) throws InterruptedException {
    formGroups();
    var background = Executors.newVirtualThreadPerTaskExecutor();
    try {
      Future<?> stream = background.submit(this::streamLive);
      intrude();
      narrow();
      cut();
      encore.play(stream);
    } finally {
      background.shutdownNow();
    }
  }

  private void formGroups() throws InterruptedException {
    tell("Five weeks of made-up traffic arrive from twelve sites. Watch the groups merge.");
    terminal.print(ROW.formatted("links", "entities", "groups", "largest"));
    Producer producer = cluster.producer("demo");
    int sent = 0;
    for (int total = FIRST_STEP_LINKS; total <= HISTORY_LINKS; total *= 2) {
      for (; sent < total; sent++) {
        producer.send(traffic.past(Instant.now()));
      }
      producer.flush();
      printRow(cluster.summary());
      Thread.sleep(pause.dividedBy(4));
    }
  }

  private void intrude() throws InterruptedException {
    var intrusion = new Intrusion(Instant.now().truncatedTo(ChronoUnit.SECONDS));
    send(intrusion.routine());
    tell("Live traffic flows from now on. A threat feed lists a domain, so set two watches.");
    commands.change("watch", "add", "threat-feed", "--name", COMMAND_SERVER);
    commands.change("watch", "add", "crown-jewels", "--name", COMMAND_SERVER, "--to", BUILD_SERVER);

    tell("The sales sensor catches up: a laptop has been calling that domain for three hours.");
    send(intrusion.foothold());
    awaitAlert(1);
    commands.ask("alerts");
    commands.ask("connected", COMMAND_SERVER, BUILD_SERVER);

    tell("A view keeps the groups of some links only: here, a week of logons and remote desktops.");
    commands.change(
        "view", "create", VIEW, "--where", "kind in [\"logon\", \"tcp/3389\"]", "--last", "7d");

    tell("Then the intruder moves on, with a stolen account.");
    send(intrusion.lateralMovement());
    awaitAlert(2);
    commands.ask("alerts", "--after", "1");
    tell("How? Ask for the path, through the links of the last four hours.");
    commands.ask("path", COMMAND_SERVER, BUILD_SERVER, "--where", "time > now - duration(\"4h\")");
  }

  private void narrow() throws InterruptedException {
    tell("What else did the intruder enter? Three sites are now one group, far too large to tell.");
    commands.ask("groups", "--limit", "1");
    tell("The view tells more. Its feed of changes would have shown this without any name.");
    awaitChanges();
    commands.ask("changes", "--view", VIEW, "--min-size", "3");
    commands.ask("members", BUILD_SERVER, "--view", VIEW);
  }

  private void cut() throws InterruptedException {
    tell("Keep all that the account has ever done as evidence: tag it, and put the tag on hold.");
    commands.change("tag", TAG, "--entity", STOLEN_ACCOUNT);
    commands.change("hold", "set", TAG, "--tag", TAG);
    send(Traffic.contractor(Instant.now()));
    tell("Old links mislead: a contractor's logons from 35 days ago join finance and legal.");
    commands.ask("group", FINANCE_SERVER, LEGAL_SERVER);
    tell("A cut drops what is over 30 days old, and spares the evidence. Nothing stops for it.");
    commands.change("cut", "--older-than", "30d", "--yes");
    tell("The contractor's logons are gone, so that group has split.");
    commands.ask("group", FINANCE_SERVER, LEGAL_SERVER);
  }

  private void send(List<Link> links) {
    try (Producer producer = cluster.producer("demo")) {
      links.forEach(producer::send);
    }
  }

  private void awaitAlert(long number) throws InterruptedException {
    for (int tick = 0; cluster.watches().alerts(0).newest() < number; tick++) {
      if (tick == MOST_TICKS_FOR_AN_ALERT) {
        throw new Failure("The demo cannot go on, because no alert came.");
      }
      Thread.sleep(TICK);
    }
  }

  private void awaitChanges() throws InterruptedException {
    long newest = cluster.summary().watermark();
    ChangeFeed feed = cluster.inView(VIEW).changes();
    long reached = 0;
    for (int tick = 0; reached < newest && tick < MOST_TICKS_FOR_AN_ALERT; tick++) {
      Thread.sleep(TICK);
      reached = feed.page(reached, Integer.MAX_VALUE).watermark();
    }
  }

  private Void streamLive() throws InterruptedException {
    Producer producer = cluster.producer("demo");
    while (true) {
      for (int link = 0; link < LIVE_LINKS_PER_TICK; link++) {
        producer.send(traffic.at(Instant.now()));
      }
      Thread.sleep(TICK);
    }
  }

  private void printRow(Answer.Summary summary) {
    terminal.print(
        ROW.formatted(
            Formatting.number(summary.links()),
            Formatting.number(summary.entities()),
            Formatting.number(summary.groups()),
            Formatting.number(summary.largest())));
  }

  private void tell(String sentence) throws InterruptedException {
    Thread.sleep(pause);
    terminal.print("");
    terminal.print(sentence);
  }
}
