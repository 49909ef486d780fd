package io.ringstream.controller.job;

import io.ringstream.controller.protocol.ReportCutSearch;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.JobQueue;

/** Stands in for the search that comes before a cut's build. */
public final class CutSearches {
  private CutSearches() {}

  /** Reports that the next cut drops some link, so that its build need not wait. */
  public static void findALink(JobScheduler scheduler, NextControllerState state) {
    new JobQueue(state.metadata())
        .nextToSearch()
        .map(cut -> new ReportCutSearch(cut.number(), state.watermark(), false, 0))
        .ifPresent(report -> scheduler.searched(state, report, NoWatches.GATE));
  }
}
