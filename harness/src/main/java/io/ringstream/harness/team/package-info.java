/**
 * Lets several generators, on as many machines, make one run. Each sends the batches of its own
 * producers. The {@link io.ringstream.harness.team.Coordinator} also asks the questions, and in the
 * end judges one history that holds what every {@link io.ringstream.harness.team.Worker} sent and
 * got back. One thread calls each of the two, and each has virtual threads of its own.
 */
package io.ringstream.harness.team;
