/** The messages that a shard serves, and the forms in which batches travel to it. */
package io.ringstream.shard.protocol;
