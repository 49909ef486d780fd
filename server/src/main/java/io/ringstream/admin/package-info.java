/**
 * Serves the requests of administrators: tokens, membership and the audit log. Each service runs on
 * the node that was asked, and sends changes to the controller.
 */
package io.ringstream.admin;
