/** Routes each parsed batch to the leader of its shard. The subpackages parse request bodies. */
package io.ringstream.ingest;
