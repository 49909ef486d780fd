/**
 * Turns the body of a request into packed chunks of checked links. Knows no socket, thread or
 * clock.
 *
 * <p>{@link io.ringstream.format.BodyReader} is the way in. Bytes are decompressed and hashed by
 * {@code PlainBody}, split into records by {@code JsonRecords} or {@code Lines}, understood by one
 * class for each format, and gathered by {@code Packer}. Only one record is held at a time.
 */
package io.ringstream.format;
