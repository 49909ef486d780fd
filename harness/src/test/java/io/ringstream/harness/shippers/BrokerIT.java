package io.ringstream.harness.shippers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.harness.http.Await;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@link KafkaIT} takes it for granted that Kafka holds all that it has written. */
@Tag("long")
class BrokerIT {
  @TempDir private static Path folder;

  private static Broker broker;

  @BeforeAll
  static void start() throws IOException {
    broker = new Broker(folder);
  }

  @AfterAll
  static void stop() {
    broker.close();
  }

  @Test
  void aNewTopicRefusesNoFirstWrite() {
    int partitions = 500; // The broker opens them one by one, so the last is long in coming.
    Map<String, Object> noRetries = Map.of("bootstrap.servers", broker.address(), "retries", 0);
    try (var producer =
        new KafkaProducer<>(noRetries, new StringSerializer(), new StringSerializer())) {
      broker.create("new", partitions, Map.of());

      var receipts =
          IntStream.range(0, partitions)
              .mapToObj(partition -> producer.send(new ProducerRecord<>("new", partition, "", "")))
              .toList();

      receipts.forEach(receipt -> assertThat(receipt).succeedsWithin(Await.LIMIT));
    }
  }

  @Test
  void aWriteFailsIfKafkaDoesNotTakeIt() {
    broker.create("narrow", 1, Map.of("max.message.bytes", "1000"));

    assertThatThrownBy(() -> broker.write("narrow", 0, List.of("x".repeat(5000))))
        .hasMessageContaining("RecordTooLargeException");
  }
}
