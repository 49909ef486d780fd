/**
 * The web console: the files under {@code site}, and the headers that they must be served with.
 *
 * <p>They are plain ES modules and style sheets, served as written. They hold no secret and no
 * data: the console is one more client of the HTTP interface. {@code js/main.js} shows the view
 * that the address names, and {@code js/text.js} decides how a hostile name is spelled.
 */
package io.ringstream.console;
