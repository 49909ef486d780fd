/**
 * Reads the members, groups and paths of a forest's base. Readers run on the main loop, and the
 * service on the query loop.
 */
package io.ringstream.query.base;
