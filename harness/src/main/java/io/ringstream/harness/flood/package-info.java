/**
 * Traffic too large for the oracle's union-find. Its groups are known by construction, so each of
 * several independent generators can check every answer about its own sites with little memory.
 */
package io.ringstream.harness.flood;
