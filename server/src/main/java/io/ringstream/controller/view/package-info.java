/**
 * The active controller's part of views: their definitions, their room, and when each is built and
 * switched. Only the main loop calls it.
 */
package io.ringstream.controller.view;
