package io.ringstream.cli.kafka;

import io.ringstream.cli.terminal.Failure;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How to reach Kafka. */
final class KafkaOptions {
  private static final String RESET = "auto.offset.reset";
  private static final String PROTOCOL = "group.protocol";
  private static final String CLASSIC = "classic";
  private static final Map<String, String> DEFAULTS =
      Map.of(
          "group.id", "ringstream",
          "isolation.level", "read_committed",
          "allow.auto.create.topics", "false",
          "max.poll.records", "10000");

  @Option(names = "--bootstrap", paramLabel = "HOST:PORT,...", description = "Kafka's brokers.")
  private @Nullable String bootstrap;

  @Option(
      names = "--group",
      paramLabel = "NAME",
      description = "The consumer group, whose members share the partitions. Default: ringstream.")
  private @Nullable String group;

  @Option(
      names = "--properties",
      paramLabel = "FILE",
      description = "Kafka's client properties, such as those for TLS and SASL.")
  private @Nullable Path file;

  @Option(
      names = {"-X", "--property"},
      paramLabel = "KEY=VALUE",
      description = "One such property, over those of the file. May be repeated.")
  private Map<String, String> overrides = new HashMap<>();

  Consumer<byte[], byte[]> consumer() throws IOException {
    return new KafkaConsumer<>(
        ofConsumer(), new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  /**
   * With the protocol {@code consumer}, a member that has been fenced commits with no epoch until
   * its next poll, and an empty group accepts that as an operator's commit. So one that wakes from
   * a pause could move the group's offsets back.
   */
  Properties ofConsumer() throws IOException {
    Properties properties = properties();
    properties.put(RESET, "none");
    properties.put(PROTOCOL, CLASSIC);
    properties.remove("group.remote.assignor"); // Only the other protocol has one.
    return properties;
  }

  boolean asksForAnotherProtocol() throws IOException {
    return !CLASSIC.equalsIgnoreCase(properties().getProperty(PROTOCOL, CLASSIC).strip());
  }

  Admin admin() throws IOException {
    return Admin.create(properties());
  }

  Producer<byte[], byte[]> producer() throws IOException {
    Properties properties = properties();
    properties.remove("interceptor.classes"); // Those of a consumer do not fit a producer.
    properties.put("acks", "all");
    return new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
  }

  private Properties properties() throws IOException {
    var properties = new Properties();
    properties.putAll(DEFAULTS);
    if (file != null) {
      try (Reader lines = Files.newBufferedReader(file)) {
        properties.load(lines);
      }
    }
    properties.putAll(overrides);
    if (bootstrap != null) {
      properties.put("bootstrap.servers", bootstrap);
    }
    if (group != null) {
      properties.put("group.id", group);
    }
    if (!properties.containsKey("bootstrap.servers")) {
      throw new Failure("Say where Kafka is: give --bootstrap, such as localhost:9092.");
    }
    if (properties.put("enable.auto.commit", "false") instanceof String asked
        && Boolean.parseBoolean(asked.strip())) {
      throw new Failure("enable.auto.commit would lose links: remove it.");
    }
    if (!properties.getProperty(RESET, "none").strip().equals("none")) {
      throw new Failure(
          "auto.offset.reset would repeat or skip messages if Kafka forgot the group: remove it. To start a new group, run this command once with --init earliest or --init latest.");
    }
    return properties;
  }
}
