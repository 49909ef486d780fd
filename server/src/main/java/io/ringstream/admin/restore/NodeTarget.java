package io.ringstream.admin.restore;

import static io.ringstream.admin.backup.BlockingCalls.call;

import io.ringstream.admin.backup.BlockingCalls;
import io.ringstream.api.AuditEntry;
import io.ringstream.api.Backup;
import io.ringstream.api.Holds;
import io.ringstream.api.Job;
import io.ringstream.api.Realm;
import io.ringstream.api.Token;
import io.ringstream.api.View;
import io.ringstream.api.Watch;
import io.ringstream.service.Author;
import io.ringstream.service.ClusterApi;
import io.ringstream.service.FencingToken;
import io.ringstream.service.ReplyMemory;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The cluster, through this node's own services.
 *
 * @param fence was issued before anything was read, and goes with every change. So the controller
 *     refuses a change after an election, or if anyone has changed the same thing since.
 */
record NodeTarget(ClusterApi node, String by, FencingToken fence) implements RestoreTarget {
  private static final int AUDIT_PAGE_ENTRIES = 1_000;
  private static final long POLL_MILLIS = 100;

  @Override
  public List<AuditEntry> audit(long after) {
    return call(() -> node.audit(after, AUDIT_PAGE_ENTRIES));
  }

  @Override
  public Holds holds() {
    return call(node.jobs()::holds);
  }

  @Override
  public void setHold(String id, String keep) {
    call(() -> node.jobs().setHold(id, keep, authorOf("/v1/holds/" + id)));
  }

  @Override
  public List<Job> mutes() {
    return call(() -> node.jobs().list(Job.Kind.MUTE));
  }

  @Override
  public Job mute(Backup.Mute mute) {
    Job job = call(() -> node.backups().restore(mute, authorOf("/v1/mutes/" + mute.id())));
    while (job.state() == Job.State.QUEUED || job.state() == Job.State.RUNNING) {
      BlockingCalls.sleep(POLL_MILLIS);
      job = call(() -> node.jobs().find(Job.Kind.MUTE, mute.id()));
    }
    return job;
  }

  @Override
  public Optional<String> mapping(String name) {
    call(node.ingestFiles()::refresh);
    return node.ingestFiles().mapping(name).map(Supplier::get);
  }

  @Override
  public void setMapping(String name, String text) {
    call(() -> node.ingestFiles().setMapping(name, text, authorOf("/v1/mappings/" + name)));
  }

  @Override
  public Optional<String> assets() {
    call(node.ingestFiles()::refresh);
    return node.ingestFiles().assets().map(Supplier::get);
  }

  @Override
  public void setAssets(String csv) {
    call(() -> node.ingestFiles().setAssets(csv, authorOf("/v1/assets")));
  }

  @Override
  public Realm.Table realms() {
    return call(node.realms()::list);
  }

  @Override
  public void setRealm(String realm, String name) {
    call(() -> node.realms().set(realm, name, authorOf("/v1/realms/" + realm)));
  }

  @Override
  public List<View> views() {
    return call(node.views()::list).views();
  }

  @Override
  public void createView(String id, View.Definition view) {
    call(() -> node.views().create(id, view, authorOf("/v1/views/" + id)));
  }

  @Override
  public List<String> webhookPrefixes() {
    return call(node.watches()::prefixes);
  }

  @Override
  public void setWebhookPrefixes(List<String> prefixes) {
    call(() -> node.watches().setPrefixes(prefixes, authorOf("/v1/webhook-prefixes")));
  }

  @Override
  public Optional<Watch.Definition> watch(String id) {
    return RestoreTarget.ifFound(
        () -> call(() -> node.watches().definition(id, ReplyMemory.unlimited())));
  }

  @Override
  public void setWatch(String id, Watch.Definition watch) {
    call(() -> node.watches().put(id, watch, authorOf("/v1/watches/" + id)));
  }

  /** {@code subject} is the path at which a user would change the same thing. */
  private Author authorOf(String subject) {
    var token = new FencingToken(subject, fence.term(), fence.number());
    return new Author(by, Token.Role.ADMIN, null, token, null, null);
  }
}
