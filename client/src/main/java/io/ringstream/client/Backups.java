package io.ringstream.client;

import io.ringstream.api.Backup;
import io.ringstream.api.Code;
import io.ringstream.api.Job;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import io.ringstream.api.StoredBackup;
import io.ringstream.api.Watch;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The backups that nodes write to stores, and the steps of a backup or a restore that goes through
 * a client. Each call is harmless to repeat.
 */
public final class Backups {
  private static final String STORED = "/v1/backups";

  private final Transport transport;
  private final Duration timeout;

  Backups(Transport transport, Duration timeout) {
    this.transport = transport;
    this.timeout = timeout;
  }

  /**
   * Has the nodes write a backup, and returns at once.
   *
   * @param to {@code s3://bucket/prefix}, or {@code file:///path} for a folder that all nodes share
   * @param full it then shares no file with an earlier backup
   */
  public StoredBackup start(String id, String to, boolean full) {
    Request request = new Request("PUT", STORED, id).json(Map.of("to", to, "full", full));
    return transport.call(request, StoredBackup.class, timeout);
  }

  public StoredBackup find(String id) {
    return transport.call(new Request("GET", STORED, id), StoredBackup.class, timeout);
  }

  /** Waits until the backup no longer runs. Look at its state, since it may have failed. */
  public StoredBackup await(String id, Consumer<StoredBackup> onProgress) {
    return Polling.asLongAs(
        backup -> backup.state() == StoredBackup.State.RUNNING, () -> find(id), onProgress);
  }

  /** The backups that this cluster has written to stores, oldest first. */
  public List<StoredBackup> list() {
    return listing(new Request("GET", STORED));
  }

  /** Starts to delete a backup, which may still be running. Returns the list. */
  public List<StoredBackup> delete(String id) {
    return listing(new Request("DELETE", STORED, id));
  }

  /** Takes a backup off the list, and leaves its files in the store. */
  public List<StoredBackup> forget(String id) {
    return listing(new Request("DELETE", STORED, id).query("forget", true));
  }

  /**
   * States that the cluster is no copy, so that it may delete the backups from before its start.
   */
  public List<StoredBackup> adopt() {
    return listing(new Request("PUT", "/v1/backup-adoption").json(Map.of()));
  }

  private List<StoredBackup> listing(Request request) {
    return transport.call(request, StoredBackup.Listing.class, timeout).backups();
  }

  public Backup begin() {
    try {
      return begin(Backup.FORMAT);
    } catch (Refusal refusal) {
      if (refusal.code() != Code.INVALID_REQUEST) {
        throw refusal;
      }
      // That node has yet to be upgraded.
      return begin(Backup.EARLIER_FORMAT);
    }
  }

  private Backup begin(String format) {
    Request request = new Request("GET", "/v1/backup").header(Backup.FORMAT_HEADER, format);
    return transport.call(request, Backup.class, timeout);
  }

  /** Refused with {@code CONFLICT} once a cut has taken effect after the backup's watermark. */
  public Backup.Page page(Backup backup, int shard, long from) {
    Request request =
        new Request("GET", "/v1/backup/shards", Integer.toString(shard))
            .query("from", from)
            .query("to", backup.ends().get(shard))
            .query("watermark", backup.watermark())
            .query("plan_version", backup.planVersion());
    return transport.call(request, Backup.Page.class, timeout);
  }

  /** A watch as it was set, with its webhook's secrets. Setting it again restores it. */
  public Watch.Definition watch(String id) {
    return transport.call(
        new Request("GET", "/v1/backup/watches", id), Watch.Definition.class, timeout);
  }

  /** Saves a page's links once, as a producer of that name would. */
  public void restore(String stream, long sequence, byte[] page) {
    Request request =
        new Request("PUT", "/v1/restore/streams", stream).query("sequence", sequence).body(page);
    transport.call(request, Receipt.class, timeout);
  }

  public Job restore(Backup.Mute mute) {
    Request request =
        new Request("PUT", "/v1/restore/mutes", mute.id())
            .about("/v1/mutes", mute.id())
            .json(Map.of("where", mute.where(), "now_millis", mute.nowMillis()));
    return transport.call(request, Job.class, timeout);
  }
}
