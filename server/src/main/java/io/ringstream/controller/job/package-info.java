/**
 * The controller's part in cuts, mutes and taggings: it admits each job, schedules it, and switches
 * to its generation. {@code io.ringstream.job} has the part that runs on the node that was asked.
 */
package io.ringstream.controller.job;
