/**
 * The index of one shard replica: for each name, the positions near which links name it. Start at
 * {@link io.ringstream.shard.index.LinkIndex}.
 *
 * <p>It is a log-structured set of immutable <em>runs</em>, each a sorted file for one span of
 * positions, with a second one for its late links. The index only says where to look. Readers check
 * every hit against the stored links, and scan the positions that no run covers. So cuts, mutes and
 * tags need no change to the index, and a run that is late, lost or damaged costs time but never a
 * wrong answer.
 *
 * <p>The {@link io.ringstream.shard.index.Indexer} writes on the index loop. Purges and copies from
 * other replicas write on the maintenance loop. Any thread may read.
 */
@NullMarked
package io.ringstream.shard.index;

import org.jspecify.annotations.NullMarked;
