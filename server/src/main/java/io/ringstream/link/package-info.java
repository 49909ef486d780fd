/** Links in columns, and their bytes. Knows no socket, thread or clock. */
package io.ringstream.link;
