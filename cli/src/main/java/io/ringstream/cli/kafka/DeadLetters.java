package io.ringstream.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.cli.kafka.MessageValidator.DeadLetter;
import io.ringstream.cli.terminal.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.header.Headers;

/** The topic for messages that cannot be read. Any thread may call it. */
final class DeadLetters {
  private final Producer<byte[], byte[]> producer;
  private final String topic;

  DeadLetters(Producer<byte[], byte[]> producer, String topic) {
    this.producer = producer;
    this.topic = topic;
  }

  /** Returns once Kafka holds them all. */
  void post(List<DeadLetter> letters) throws InterruptedException {
    try {
      var copies = new ArrayList<Future<?>>();
      for (DeadLetter letter : letters) {
        copies.add(send(letter));
      }
      for (int at = 0; at < letters.size(); at++) {
        await(copies.get(at), letters.get(at));
      }
    } catch (ExecutionException refused) {
      throw new Failure(
          "The dead-letter topic %s takes nothing, so create it or allow writing to it: %s"
              .formatted(topic, refused.getMessage()));
    }
  }

  private Future<?> send(DeadLetter letter) throws InterruptedException, ExecutionException {
    Future<?> sent = producer.send(labelled(copyOf(letter), letter));
    if (sent.isDone()) {
      await(sent, letter); // Without the topic, each further one would block for a minute too.
      return CompletableFuture.completedFuture(letter);
    }
    return sent;
  }

  /** One that is too large to copy must not block its partition: the headers say where it is. */
  private void await(Future<?> copy, DeadLetter letter)
      throws InterruptedException, ExecutionException {
    try {
      copy.get();
    } catch (ExecutionException refused) {
      if (!(refused.getCause() instanceof RecordTooLargeException)) {
        throw refused;
      }
      producer.send(labelled(new ProducerRecord<>(topic, new byte[0]), letter)).get();
    }
  }

  private ProducerRecord<byte[], byte[]> copyOf(DeadLetter letter) {
    ConsumerRecord<byte[], byte[]> original = letter.message().record();
    return new ProducerRecord<>(
        topic, null, original.key(), original.value(), List.of(original.headers().toArray()));
  }

  private static ProducerRecord<byte[], byte[]> labelled(
      ProducerRecord<byte[], byte[]> copy, DeadLetter letter) {
    ConsumerRecord<byte[], byte[]> original = letter.message().record();
    String origin = original.topic() + "/" + original.partition() + "/" + original.offset();
    Headers headers = copy.headers();
    headers.add("ringstream-origin", origin.getBytes(UTF_8));
    headers.add("ringstream-reason", letter.reason().getBytes(UTF_8));
    return copy;
  }
}
