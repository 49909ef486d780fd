/**
 * One HTTP request as an endpoint sees it: its route, its caller, its parameters, its body and its
 * reply.
 */
package io.ringstream.gateway.request;
