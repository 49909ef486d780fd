package io.ringstream.client;

import com.fasterxml.jackson.annotation.JsonAlias;
import io.ringstream.api.Job;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The cluster's cuts, its mutes or its taggings. */
public final class Jobs {

  private final Transport transport;
  private final String path;
  private final Duration timeout;

  record Listing(@JsonAlias({"cuts", "mutes", "taggings"}) List<Job> jobs) {}

  Jobs(Transport transport, String path, Duration timeout) {
    this.transport = transport;
    this.path = path;
    this.timeout = timeout;
  }

  /** Oldest first. */
  public List<Job> list() {
    return transport.call(new Request("GET", path), Listing.class, timeout).jobs();
  }

  public Job find(String id) {
    return call(new Request("GET", path, id));
  }

  /** Cancels a job that has not taken effect, or lifts a mute that has. */
  public Job withdraw(String id) {
    return call(new Request("DELETE", path, id));
  }

  /** Waits until the job is done, cancelled or failed, and shows each look to the watcher. */
  public Job await(String id, Consumer<Job> watcher) {
    return Polling.asLongAs(
        job -> job.state() == Job.State.QUEUED || job.state() == Job.State.RUNNING,
        () -> find(id),
        watcher);
  }

  Job place(String id, Map<String, ?> body) {
    return call(new Request("PUT", path, id).json(body));
  }

  private Job call(Request request) {
    return transport.call(request, Job.class, timeout);
  }
}
