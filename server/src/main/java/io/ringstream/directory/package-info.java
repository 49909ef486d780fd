/**
 * The forest on disk. When a sealed stage is retired, its blocks become entries of the
 * <i>directory</i>, a map from labels to sets that is partitioned by hash over all nodes. Each
 * partition is a small LSM tree of immutable sorted runs, has three replicas, and also stores the
 * tree links of some stages.
 *
 * <p>Files are fetched, merged and scrubbed on the directory loop. Lookups run on the feed loop, or
 * on the scan loop if they belong to a rebuild.
 */
package io.ringstream.directory;
