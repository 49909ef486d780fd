/** The commands that change the graph in bulk: cuts, mutes, taggings and standing policies. */
package io.ringstream.cli.job;
