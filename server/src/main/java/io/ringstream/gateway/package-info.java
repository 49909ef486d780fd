/**
 * The HTTP edge: it admits requests, checks them, and hands them to the {@link
 * io.ringstream.service.Cluster}.
 *
 * <p>A request goes from its {@code Connection} to an {@code Exchange}, which finds its route in
 * {@code Routes}, claims room from {@code Admission}, collects the body and writes the reply. All
 * of that happens on one event loop. One more thread, owned by {@code Ingest}, turns bodies into
 * batches. The two share only {@code Admission} and the queue of bodies.
 */
package io.ringstream.gateway;
