/**
 * What a node does about its own machine's faults. All of it runs on the watchdog's loop and the
 * network's thread, which never wait for the disk, the main loop or the controller.
 */
package io.ringstream.node.health;
