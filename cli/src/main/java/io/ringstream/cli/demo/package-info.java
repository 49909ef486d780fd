/** {@code ringstream demo}: a small cluster, made-up traffic, and a tour by the real commands. */
package io.ringstream.cli.demo;
