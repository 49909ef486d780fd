/**
 * Questions about the stored links: neighbours, links, reach, shortest paths, search and hubs.
 * Start at {@link io.ringstream.query.links.LinkQueryService}.
 *
 * <p>The node that was asked takes a snapshot from the forest, which fixes the watermark and where
 * each shard ends. It then sends requests to one replica of every shard and merges the replies. All
 * of that runs on the query loop.
 */
@NullMarked
package io.ringstream.query.links;

import org.jspecify.annotations.NullMarked;
