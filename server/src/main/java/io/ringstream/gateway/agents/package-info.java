/**
 * Takes events from agents that speak Elasticsearch's or Splunk's protocol. A request is one batch,
 * and gets its reply only once that is saved.
 */
package io.ringstream.gateway.agents;
