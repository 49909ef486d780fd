/**
 * The operations that the cluster offers its clients, independent of HTTP. The gateway calls them.
 */
package io.ringstream.service;
