package io.ringstream.harness.team;

import io.ringstream.harness.history.History.Sending;
import java.util.List;

/** What a worker sent and got back, and how many of its standing connections broke. */
public record Report(List<Sending> sendings, long connectionsLost) {}
