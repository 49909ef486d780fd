/** The commands of single sign-on: signing in and out, its settings, and its people. */
package io.ringstream.cli.signon;
