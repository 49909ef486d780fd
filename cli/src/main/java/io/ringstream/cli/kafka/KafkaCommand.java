package io.ringstream.cli.kafka;

import com.google.common.base.Throwables;
import io.ringstream.cli.remote.Remote;
import io.ringstream.cli.send.Formats;
import io.ringstream.cli.send.Labels;
import io.ringstream.cli.send.Retries;
import io.ringstream.cli.terminal.CtrlC;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.client.BodyOptions;
import io.ringstream.client.Ringstream;
import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.Declarations;
import io.ringstream.ingest.format.ParseOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ringstream kafka}. */
@Command(
    name = "kafka",
    description = {
      "Send links or logs from Kafka, until it is stopped.",
      "Each message counts once, even if this is killed. Run several to share the partitions.%n",
      "  ringstream kafka --bootstrap kafka-1:9092 --topic zeek --init earliest",
      "  ringstream kafka --bootstrap kafka-1:9092 --topic zeek --format zeek%n"
    })
public final class KafkaCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration FIRST_CONTACT_LIMIT = Duration.ofSeconds(30);

  @Option(
      names = "--topic",
      required = true,
      split = ",",
      paramLabel = "TOPIC",
      description = "May be repeated.")
  private List<String> topics = new ArrayList<>();

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = Formats.NAMES + " Default: links.")
  private String formatName = "links";

  @Option(
      names = "--dead-letters",
      paramLabel = "TOPIC",
      description = "Where unreadable messages go. Default: ringstream-dead-letters.")
  private String deadLetterTopic = "ringstream-dead-letters";

  @Option(
      names = "--init",
      paramLabel = "earliest|latest",
      description =
          "Set where a new group begins, and end without reading. Run this once, before the first start.")
  private Positions.@Nullable Start init;

  @Option(names = Retries.OPTION, description = Retries.DESCRIPTION)
  private boolean resendOpenBatches;

  @Mixin private KafkaOptions kafka;
  @Mixin private Labels labels;
  @Mixin private Remote remote;

  @Override
  public Integer call() throws IOException {
    if (topics.contains(deadLetterTopic)) {
      throw new Failure("Dead letters would be read again: name another topic in --dead-letters.");
    }
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.kafka", "warn");
    if (kafka.asksForAnotherProtocol()) {
      remote
          .terminal()
          .note("Using group.protocol=classic: with any other, a pause can count messages twice.");
    }
    var totals = new Totals(remote.terminal());
    try {
      if (init != null) {
        init(init, totals);
      } else {
        try (Ringstream cluster = remote.locate(TIMEOUT).onRetry(totals::heldUp).connect()) {
          consume(cluster, totals);
        }
      }
      return Exit.OK;
    } catch (TimeoutException silence) {
      remote.terminal().note("Kafka did not answer: check --bootstrap, and any TLS or SASL.");
      return Exit.UNAVAILABLE;
    } catch (KafkaException refused) {
      throw new Failure("Kafka: " + Throwables.getRootCause(refused).getMessage());
    }
  }

  private void init(Positions.Start start, Totals totals) throws IOException {
    Admin admin = kafka.admin();
    try (var consumer = kafka.consumer()) {
      topics.forEach(topic -> requireExists(topic, consumer));
      List<String> begun = positions(consumer, admin, totals).init(topics, start);
      remote.show(
          Map.of("topics", begun),
          terminal ->
              terminal.print(
                  "The group now has offsets in %s. Start this command without --init."
                      .formatted(String.join(", ", begun))));
    } finally {
      admin.close(Duration.ZERO);
    }
  }

  private static Positions positions(Consumer<?, ?> consumer, Admin admin, Totals totals) {
    String prefix = clusterPrefix(admin);
    return new Positions(consumer, name -> prefix + topicId(name, admin), totals);
  }

  private void consume(Ringstream cluster, Totals totals) throws IOException {
    BodyFormat format = Formats.named(formatName, cluster);
    BodyOptions options =
        labels.options(format, true).withDefaultSensor("kafka:" + String.join(",", topics));
    var validator = new MessageValidator(reading(format, options));
    var workers = new Workers(validator, remote.secretFingerprint(), resendOpenBatches);
    Admin admin = kafka.admin();
    try (var producer = kafka.producer();
        var consumer = kafka.consumer()) {
      topics.forEach(topic -> requireExists(topic, consumer));
      var sender =
          new BatchSender(
              (intent, body) ->
                  cluster.saveWhole(intent.producer(), intent.sequence(), body, options),
              new DryRuns(cluster::preview, options, totals::heldUp),
              validator,
              () -> Formats.named(formatName, cluster).mappingText().equals(format.mappingText()),
              new DeadLetters(producer, deadLetterTopic),
              totals);
      var member =
          new GroupMember(
              consumer, positions(consumer, admin, totals), workers::open, sender::deliver);
      try (var _ = CtrlC.calls(member::stop)) {
        member.consume(topics).forEach(this::warnOfOpenBatch);
        consumer.unsubscribe(); // Before the JVM may end, or the group would wait for this member.
        remote.show(totals.report(), terminal -> terminal.print(totals.report().sentence()));
        totals.lackOfLinks().ifPresent(remote.terminal()::note);
      }
    } finally {
      admin.close(Duration.ZERO);
    }
  }

  private void warnOfOpenBatch(TopicPartition partition, BatchIntent open) {
    remote
        .terminal()
        .note(
            "Offsets %d to %d of %s may or may not be saved. The group must go on with the same token, within a week."
                .formatted(open.first(), open.end() - 1, Positions.name(partition)));
  }

  private static String topicId(String topic, Admin admin) {
    var limit = new DescribeTopicsOptions().timeoutMs((int) Positions.BROKER_LIMIT.toMillis());
    var described = await(admin.describeTopics(List.of(topic), limit).allTopicNames());
    return described.values().iterator().next().topicId().toString();
  }

  /** Empty if Kafka does not say which cluster it is. */
  private static String clusterPrefix(Admin admin) {
    try {
      String id = await(admin.describeCluster().clusterId());
      return id == null ? "" : id.replaceAll("[\\s/]", "_") + "/";
    } catch (KafkaException refused) {
      return "";
    }
  }

  private static <T> T await(Future<T> reply) {
    try {
      return reply.get();
    } catch (ExecutionException failure) {
      throw new KafkaException(failure.getCause());
    } catch (InterruptedException interrupt) {
      throw new InterruptException(interrupt);
    }
  }

  private static ParseOptions reading(BodyFormat format, BodyOptions options) {
    return new ParseOptions(
            format, false, "", options.sensor(), options.tags(), Set.copyOf(options.extras()), 0)
        .with(new Declarations(options.declared()));
  }

  private static void requireExists(String topic, Consumer<?, ?> consumer) {
    if (consumer.partitionsFor(topic, FIRST_CONTACT_LIMIT).isEmpty()) {
      throw new Failure("Kafka has no topic " + topic + ": create it, or correct --topic.");
    }
  }
}
