/**
 * A small client. {@link io.ringstream.client.Ringstream} asks and jobs, and its {@link
 * io.ringstream.client.Producer}s send links. Any thread may call either.
 *
 * <pre>{@code
 * var nodes = List.of(URI.create("http://127.0.0.1:7400"));
 * try (var cluster = Ringstream.at(nodes).token(token).connect()) {
 *   try (Producer producer = cluster.producer()) {
 *     producer.send(new Link("host:10.1.2.3", "domain:example.com", Instant.now(), "", List.of()));
 *   }
 *   cluster.connected("host:10.1.2.3", "domain:example.com").connected(); // true
 * }
 * }</pre>
 *
 * Calls block. What cannot be done is a {@link io.ringstream.api.Refusal}. A call that is
 * interrupted throws {@link java.util.concurrent.CancellationException}, and keeps the interrupt.
 */
package io.ringstream.client;
