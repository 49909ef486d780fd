/** The endpoints of the HTTP interface. Each decodes a request and calls the cluster. */
package io.ringstream.gateway.endpoints;
