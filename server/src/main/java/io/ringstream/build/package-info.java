/**
 * A node's part of a bulk build: it runs the tasks that the controller assigns, keeps their outputs
 * on disk, and serves those to later tasks. All of it runs on the build loop.
 */
package io.ringstream.build;
