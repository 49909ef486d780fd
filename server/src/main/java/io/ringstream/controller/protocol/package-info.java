/** The messages between the nodes and the active controller. */
package io.ringstream.controller.protocol;
