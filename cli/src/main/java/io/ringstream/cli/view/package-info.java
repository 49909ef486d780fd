/** The commands that create, list and drop views. */
package io.ringstream.cli.view;
