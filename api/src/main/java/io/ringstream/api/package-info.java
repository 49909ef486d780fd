/**
 * What clients and nodes say to each other. Each record is the JSON body of a request or a reply,
 * with its components in snake case (see {@link io.ringstream.api.Json}). All are immutable.
 */
package io.ringstream.api;
