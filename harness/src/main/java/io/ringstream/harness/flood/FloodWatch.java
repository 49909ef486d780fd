package io.ringstream.harness.flood;

import io.ringstream.api.Alert;
import io.ringstream.api.Revision;
import io.ringstream.api.Watch;
import io.ringstream.harness.flood.FloodJudge.Connected;
import io.ringstream.harness.flood.FloodJudge.Name;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * A watch on the first new name of some batches that have yet to be sent.
 *
 * @param hasTarget whether a name must also be connected to the gateway of the busiest site
 */
record FloodWatch(Sites sites, List<Integer> batches, boolean hasTarget) {
  private static final int BUSIEST_SITE = 0;

  /** Each run has its own, so that it meets no alert of an earlier one. */
  String id() {
    return "flood-%d-%d-%s"
        .formatted(sites.generator(), batches.getFirst(), hasTarget ? "reach" : "seen");
  }

  void set(Function<Request, Reply> cluster) {
    List<String> names = batches.stream().map(this::nameIn).toList();
    List<String> targets = hasTarget ? List.of(sites.gateway(BUSIEST_SITE)) : null;
    cluster.apply(Request.put(path(), Watch.Definition.of(names, targets))).as(Watch.Saved.class);
  }

  /** A removal returns only when the watch has met every link that was acknowledged before. */
  List<Alert> removeAndListAlerts(Function<Request, Reply> cluster) {
    Request removal = Request.delete(path());
    Revision revision = cluster.apply(removal.forRevision()).as(Revision.class);
    Reply removed = cluster.apply(removal.at(revision));
    if (!removed.isSuccess()) {
      throw new IllegalStateException("The watch " + id() + " stays: " + removed);
    }
    var all = new ArrayList<Alert>();
    Alert.Page page;
    do {
      long after = all.isEmpty() ? 0 : all.getLast().number();
      Request next = Request.get("/v1/alerts").with("after", after).with("limit", 1_000);
      page = cluster.apply(next).as(Alert.Page.class);
    } while (all.addAll(page.alerts()));
    return all.stream().filter(alert -> alert.watch().equals(id())).toList();
  }

  /**
   * The names whose alert is false, lost or repeated. One that matches only later than its own
   * batch may have an alert or none.
   */
  List<String> wrongNames(List<Alert> alerts, BatchLog log, FloodJudge judge) {
    var wrong = new ArrayList<>(alerts.stream().map(Alert::a).toList());
    wrong.removeAll(batches.stream().map(this::nameIn).toList());
    for (int batch : batches) {
      int site = hasTarget ? BUSIEST_SITE : sites.siteOf(batch, log.kinds().get(batch), 0);
      List<Alert> own = alerts.stream().filter(alert -> alert.a().equals(nameIn(batch))).toList();
      boolean alerted = !own.isEmpty();
      long watermark = alerted ? own.getFirst().watermark() : log.watermarks()[batch];
      var claim = new Connected(new Name(batch, 0), 0, watermark, site, alerted);
      if (own.size() > 1 || !judge.isRight(claim)) {
        wrong.add(nameIn(batch));
      }
    }
    return wrong;
  }

  private String nameIn(int batch) {
    return sites.newName(batch, 0);
  }

  private String path() {
    return "/v1/watches/" + id();
  }
}
