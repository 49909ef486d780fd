/** Who is calling: tokens, as one node knows them. Any thread may call it. */
package io.ringstream.access;
