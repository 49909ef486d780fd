/**
 * A shard replica's part in questions about the stored links. Start at {@link
 * io.ringstream.shard.scan.ScanService}.
 *
 * <p>Everything runs on the query loop, which gives way to ingest and to the forest. A request
 * works in short steps, so all requests share that loop evenly.
 */
@NullMarked
package io.ringstream.shard.scan;

import org.jspecify.annotations.NullMarked;
