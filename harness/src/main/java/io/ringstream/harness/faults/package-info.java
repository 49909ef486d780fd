/**
 * Ways to harm real nodes, and among the tests the fault suite that uses them. Each of its tests is
 * a {@code Drill}: real nodes under load, harmed in a role or at a step, while all that clients
 * send and get back is recorded for the oracle. {@code docs/fault-tests.md} says which test shows
 * which promise.
 *
 * <p>It needs Linux, a C compiler and libfaketime, but not root.
 */
package io.ringstream.harness.faults;
