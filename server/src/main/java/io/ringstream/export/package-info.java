/** Exports of all groups as files in a store, and the feed of the links that follow them. */
package io.ringstream.export;
