/**
 * The bulk build, which makes a forest's base from stored links in a sequence of parallel steps. It
 * has no socket, thread or clock. One thread at a time calls a task.
 */
package io.ringstream.forest.bulk;
