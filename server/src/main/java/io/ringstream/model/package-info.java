/**
 * The data that all components share: batches of links in columns, labels and link addresses. It
 * knows no socket, thread or clock.
 */
package io.ringstream.model;
