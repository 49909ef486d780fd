/**
 * Every node's side of the controller: it sends heartbeats, and keeps the local metadata and
 * archive current.
 */
package io.ringstream.controller.client;
