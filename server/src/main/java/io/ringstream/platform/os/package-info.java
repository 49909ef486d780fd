/** Every system call that the node makes by itself, past the JDK. Any thread may call. */
package io.ringstream.platform.os;
