/** How a command finds the cluster that it is to talk to. */
package io.ringstream.cli.remote;
