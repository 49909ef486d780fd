package io.ringstream.gateway.endpoints;

import com.google.common.base.Ascii;
import io.ringstream.api.Realm;
import io.ringstream.api.Refusal;
import io.ringstream.gateway.request.AdmittedRequest;
import io.ringstream.gateway.request.StrictDecoding;
import io.ringstream.service.ClusterApi;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** Finds, sets and removes the entries of the realm table. */
public record RealmEndpoints(ClusterApi cluster) {
  /** It has no dot, so it cannot be another realm's whole name. */
  private static final Pattern SHORT_NAME = Pattern.compile("[a-z0-9][a-z0-9_-]{0,127}");

  public CompletableFuture<Realm> find(AdmittedRequest call) {
    String realm = call.id();
    return cluster
        .realms()
        .list()
        .thenApply(table -> Optional.ofNullable(table.realms().get(realm)))
        .thenApply(found -> found.orElseThrow(() -> Refusal.notFound("realm " + realm)));
  }

  public CompletableFuture<Realm.Table> set(AdmittedRequest call) {
    String realm = call.id();
    String name = Ascii.toLowerCase(call.json().only("name").text("name"));
    if (!Realm.canHaveShortName(realm)) {
      throw StrictDecoding.invalid("id", "must be a whole realm, such as corp.example");
    } else if (!name.equals(realm) && !SHORT_NAME.matcher(name).matches()) {
      throw StrictDecoding.invalid(
          "name", "must be the whole realm, or up to 128 letters, digits, dashes and underscores");
    }
    return cluster.realms().set(realm, name, call.author());
  }

  public CompletableFuture<Realm.Table> remove(AdmittedRequest call) {
    return cluster.realms().remove(call.id(), call.author());
  }
}
