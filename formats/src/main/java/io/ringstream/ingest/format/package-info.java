/**
 * Turns the body of a request into packed chunks of checked links. This package uses no sockets,
 * threads or clocks.
 *
 * <p>{@link io.ringstream.ingest.format.BodyParser} is the entry point. Bytes are decompressed and
 * hashed by {@code DecompressedBody}, split into records by {@code JsonRecordSplitter} or {@code
 * LineSplitter}, understood by one class for each format, and gathered by {@code
 * ParsedBodyBuilder}. Only one record is held at a time.
 *
 * <p>Logs take two more steps, so that all of them name things alike: a {@code LogFormat} says
 * which {@code LogEvent} a record is, and {@code EventToLinks} says which links that gives.
 */
package io.ringstream.ingest.format;
