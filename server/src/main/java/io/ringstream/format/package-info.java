/**
 * Turns the body of a request into packed chunks of checked links. Knows no socket, thread or
 * clock.
 *
 * <p>{@link io.ringstream.format.BodyReader} is the way in. Bytes are decompressed and hashed by
 * {@code PlainBody}, split into records by {@code JsonRecords} or {@code Lines}, understood by one
 * class for each format, and gathered by {@code Packer}. Only one record is held at a time.
 *
 * <p>Logs take two more steps, so that all of them name things alike: a {@code Log} says which
 * {@code Event} a record is, and {@code LinkRules} says which links that gives.
 */
package io.ringstream.format;
