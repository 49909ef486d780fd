/**
 * The data that all components share: batches of links in columns, labels and link addresses. This
 * package uses no sockets, threads or clocks.
 */
package io.ringstream.model;
