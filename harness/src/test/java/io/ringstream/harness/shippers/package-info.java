/** Other people's programs, and our own clients, run for real against a real cluster. */
package io.ringstream.harness.shippers;
