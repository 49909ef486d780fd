/** What the cluster does for its clients, without the HTTP: the seam behind the gateway. */
package io.ringstream.service;
