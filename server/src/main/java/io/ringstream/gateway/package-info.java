/**
 * The HTTP edge: it admits requests, checks them, and hands them to the {@link
 * io.ringstream.service.ClusterApi}.
 *
 * <p>A request goes from its {@code ClientConnection} to an {@code HttpExchange}, which finds its
 * route in {@code Routes}, reserves memory from {@code AdmissionControl}, collects the body and
 * writes the reply. All of that happens on one event loop. One more thread, owned by {@code
 * IngestEndpoint}, turns bodies into batches. The two share only {@code AdmissionControl} and the
 * queue of bodies.
 */
package io.ringstream.gateway;
