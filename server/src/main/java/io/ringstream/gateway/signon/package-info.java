/**
 * Single sign-on by OpenID Connect: its endpoints, and all that talks to the provider. Calls to the
 * provider block, on a few threads that serve nothing else.
 */
package io.ringstream.gateway.signon;
