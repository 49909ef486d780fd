package io.ringstream.harness.shippers;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.PortBlock;
import io.ringstream.harness.http.Await;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** A real Kafka broker, in a process of its own, from the jars on the tests' class path. */
final class Broker implements AutoCloseable {
  private static final String CLUSTER_ID = "cmluZ3N0cmVhbS10ZXN0cw";
  private static final String SETTINGS =
      """
      node.id=1
      process.roles=broker,controller
      listeners=PLAINTEXT://127.0.0.1:%d,CONTROLLER://127.0.0.1:%d
      controller.listener.names=CONTROLLER
      controller.quorum.voters=1@127.0.0.1:%<d
      log.dirs=%s
      auto.create.topics.enable=false
      log.retention.ms=-1
      offsets.topic.replication.factor=1
      offsets.topic.num.partitions=1
      group.initial.rebalance.delay.ms=0
      group.consumer.min.session.timeout.ms=6000
      group.consumer.session.timeout.ms=6000
      group.consumer.min.heartbeat.interval.ms=500
      group.consumer.heartbeat.interval.ms=500
      """;

  private final PortBlock ports = PortBlock.claim();
  private final Map<String, Object> client = Map.of("bootstrap.servers", address());
  private final Background process;
  private final Admin admin;
  private final KafkaProducer<String, String> producer;

  Broker(Path folder) throws IOException {
    System.setProperty("org.slf4j.simpleLogger.log.org.apache.kafka", "error");
    Path file = folder.resolve("broker.properties");
    Files.writeString(
        file, SETTINGS.formatted(ports.first(), ports.first() + 1, folder.resolve("broker")));
    Command.run(java("kafka.tools.StorageTool", "format", "-t", CLUSTER_ID, "-c", file.toString()))
        .requireSuccess();
    process = new Background(java("kafka.Kafka", file.toString()), Map.of(), folder);
    admin = Admin.create(client);
    producer = new KafkaProducer<>(client, new StringSerializer(), new StringSerializer());
  }

  String address() {
    return "127.0.0.1:" + ports.first();
  }

  void create(String topic, int partitions, Map<String, String> settings) {
    var wanted = new NewTopic(topic, partitions, (short) 1).configs(settings);
    join(admin.createTopics(List.of(wanted)).all());
    // The broker opens the partitions later. If it refuses a producer's first batch and takes the
    // second, it never takes the first (KAFKA-15591). Only an open partition tells its end.
    ends(topic);
  }

  void grow(String topic, int partitions) {
    join(admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(partitions))).all());
    Await.until("the new partitions", () -> ends(topic), all -> all.size() == partitions);
  }

  void write(String topic, int partition, List<String> values) {
    write(topic, partition, null, values);
  }

  /** The messages are dated {@code millis}, or else now. */
  void write(String topic, int partition, Long millis, List<String> values) {
    var receipts =
        values.stream()
            .map(
                value -> producer.send(new ProducerRecord<>(topic, partition, millis, null, value)))
            .toList();
    producer.flush();
    receipts.forEach(receipt -> assertThat(receipt).succeedsWithin(Await.LIMIT));
  }

  /** How many messages each partition holds. */
  Map<TopicPartition, Long> ends(String topic) {
    try (var consumer = consumer()) {
      return consumer.endOffsets(
          Await.until(
                  "the topic " + topic, () -> consumer.partitionsFor(topic), all -> !all.isEmpty())
              .stream()
              .map(partition -> new TopicPartition(topic, partition.partition()))
              .toList());
    }
  }

  /** All that a topic of one partition holds now. */
  List<ConsumerRecord<String, String>> read(String topic) {
    var partition = new TopicPartition(topic, 0);
    var records = new ArrayList<ConsumerRecord<String, String>>();
    try (var consumer = consumer()) {
      consumer.assign(Set.of(partition));
      consumer.seek(partition, 0);
      long end = consumer.endOffsets(Set.of(partition)).get(partition);
      Await.until(
          "the end of " + topic,
          () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(records::add);
            return records.size();
          },
          count -> count >= end);
    }
    return records;
  }

  /** How many messages the group has committed, over all partitions. */
  long committed(String group) {
    return sum(offsets(group));
  }

  /** What the group has committed for each partition. */
  Map<TopicPartition, OffsetAndMetadata> offsets(String group) {
    return join(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata());
  }

  static long sum(Map<TopicPartition, OffsetAndMetadata> offsets) {
    return offsets.values().stream().mapToLong(OffsetAndMetadata::offset).sum();
  }

  /** How many partitions each member of a group has, by its {@code client.id}. */
  Map<String, Integer> shares(String group) {
    return join(admin.describeConsumerGroups(Set.of(group)).all()).get(group).members().stream()
        .collect(
            toMap(
                member -> member.clientId(),
                member -> member.assignment().topicPartitions().size(),
                Integer::sum));
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
    admin.close(Duration.ZERO);
    process.kill();
    ports.close();
  }

  private KafkaConsumer<String, String> consumer() {
    return new KafkaConsumer<>(client, new StringDeserializer(), new StringDeserializer());
  }

  private static <T> T join(KafkaFuture<T> future) {
    return future.toCompletionStage().toCompletableFuture().join();
  }

  private static List<String> java(String... words) {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classPath = System.getProperty("java.class.path");
    return Stream.concat(
            Stream.of(java, "-Xmx512m", "-XX:TieredStopAtLevel=1", "-cp", classPath),
            Stream.of(words))
        .toList();
  }
}
