/** The commands that lock a cluster, and show who did what. */
package io.ringstream.cli.access;
