/** Encodes records as CBOR, for messages, log entries and small files. */
package io.ringstream.platform.codec;
