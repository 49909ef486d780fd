/**
 * Speaks to nodes as an outsider does. Calls block, and are meant for virtual threads. A {@link
 * io.ringstream.harness.http.Connection} belongs to one thread at a time; the rest may be shared.
 */
package io.ringstream.harness.http;
