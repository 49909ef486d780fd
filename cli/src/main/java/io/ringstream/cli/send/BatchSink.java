package io.ringstream.cli.send;

import io.ringstream.api.Receipt;
import io.ringstream.client.BodyOptions;
import io.ringstream.client.Producer;
import java.util.concurrent.CompletableFuture;

/** Where the batches of {@code send} go. */
interface BatchSink {
  CompletableFuture<Receipt> send(byte[] body, BodyOptions options);

  /** Waits for every reply. */
  void flush();

  static BatchSink saving(Producer producer) {
    return new BatchSink() {
      @Override
      public CompletableFuture<Receipt> send(byte[] body, BodyOptions options) {
        return producer.send(body, options);
      }

      @Override
      public void flush() {
        producer.flush();
      }
    };
  }
}
