package io.ringstream.cli.demo;

import static io.ringstream.cli.demo.Traffic.BAD_DOMAIN;
import static io.ringstream.cli.demo.Traffic.BEACONING_HOST;
import static io.ringstream.cli.demo.Traffic.FINANCE_LAPTOP;
import static io.ringstream.cli.demo.Traffic.INCIDENT;
import static io.ringstream.cli.demo.Traffic.LAB_SERVER;

import io.ringstream.api.Answer;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.cli.terminal.Spelling;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.Producer;
import io.ringstream.client.Ringstream;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.ToIntFunction;

/** What the demo shows. It goes through the same commands that the reader will type. */
final class Tour {
  private static final int HISTORY_LINKS = 256_000;
  private static final int FIRST_STEP_LINKS = 1000;
  private static final int LIVE_LINKS_PER_TICK = 100;
  private static final Duration TICK = Duration.ofMillis(100);
  private static final String ROW = "  %10s %10s %10s %10s";

  private final Ringstream cluster;
  private final Terminal terminal;
  private final ToIntFunction<List<String>> commands;
  private final Duration pause;
  private final Traffic traffic = new Traffic();

  /** What to do once all has been shown, while traffic still flows. */
  interface Encore {
    void play(Future<?> stream) throws InterruptedException;
  }

  /** {@code pause} is the time that a reader is given for each step. */
  Tour(
      Ringstream cluster, Terminal terminal, ToIntFunction<List<String>> commands, Duration pause) {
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
      joinTwoSites();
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

  private void joinTwoSites() throws InterruptedException {
    tell(
        "Live traffic flows from now on. Is a laptop in finance connected to a server in the lab?");
    run("connected", FINANCE_LAPTOP, LAB_SERVER);
    tell("A sensor catches up, and reports a contractor's logons from 35 days ago.");
    try (Producer producer = cluster.producer("demo")) {
      Traffic.story(Instant.now()).forEach(producer::send);
    }
    run("path", FINANCE_LAPTOP, LAB_SERVER);
    run("group", FINANCE_LAPTOP, LAB_SERVER);
  }

  private void cut() throws InterruptedException {
    tell("A cut drops all that is over 30 days old, except evidence. Nothing stops for it.");
    run("cut", "--older-than", "30d", "--except-tag", INCIDENT, "--yes");
    tell("The contractor's logons are gone, so the group has split.");
    run("group", FINANCE_LAPTOP, LAB_SERVER);
    tell("This link is just as old, but its tag has kept it.");
    run("path", BEACONING_HOST, BAD_DOMAIN);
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
            Spelling.number(summary.links()),
            Spelling.number(summary.entities()),
            Spelling.number(summary.groups()),
            Spelling.number(summary.largest())));
  }

  private void tell(String sentence) throws InterruptedException {
    Thread.sleep(pause);
    terminal.print("");
    terminal.print(sentence);
  }

  private void run(String... words) {
    terminal.print("$ ringstream " + String.join(" ", words));
    int exitCode = commands.applyAsInt(List.of(words));
    if (exitCode == Exit.INTERRUPTED) {
      throw new CancellationException();
    }
    if (exitCode > Exit.NO) {
      throw new Failure("The demo cannot go on, because that command failed.");
    }
  }
}
