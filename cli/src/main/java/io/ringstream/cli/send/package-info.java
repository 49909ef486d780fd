/**
 * {@code ringstream send}. An input is split between records into excerpts, which nodes parse;
 * their replies are added up. The command's thread reads, a ticker sends what a slow input has left
 * waiting, and the producer's threads report. With {@code --follow}, the command's thread owns the
 * log and its stored place, and one virtual thread delivers the batch under way.
 *
 * <p>{@code Rotations} lists a followed log's files, {@code FileMatcher} finds the saved places in
 * them, {@code FollowedLog} holds them open, and {@code LogReader} turns them into batches for the
 * {@code Follower}.
 */
package io.ringstream.cli.send;
