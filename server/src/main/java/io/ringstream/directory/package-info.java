/**
 * The forest on disk. When a sealed stage is retired, its blocks become entries of the
 * <i>directory</i>, a map from labels to sets that is partitioned by hash over all nodes. Each
 * partition is a small LSM tree of immutable sorted runs, has three replicas, and also stores the
 * tree links of some stages.
 *
 * <p>The directory loop looks after the files, and leaves all long disk work to the bulk loop
 * ({@link io.ringstream.directory.DirectoryDisk}). Lookups run on the feed loop, or on the scan
 * loop if they belong to a rebuild.
 */
package io.ringstream.directory;
