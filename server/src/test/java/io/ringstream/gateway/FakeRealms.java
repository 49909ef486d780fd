package io.ringstream.gateway;

import io.ringstream.api.Realm;
import io.ringstream.service.Author;
import io.ringstream.service.ClusterApi;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Gives one made-up table to every request, as {@code answer} allows. */
public record FakeRealms(Function<Realm.Table, CompletableFuture<Realm.Table>> answer)
    implements ClusterApi.Realms {
  @Override
  public Realm.Table known() {
    return new Realm.Table(Map.of("corp.example", new Realm("corp", Realm.State.CLAIMED)));
  }

  @Override
  public Realm.Table knownWith(List<String> newRealms) {
    return known();
  }

  @Override
  public CompletableFuture<Realm.Table> list() {
    return answer.apply(known());
  }

  @Override
  public CompletableFuture<Realm.Table> reserve(long reservation, List<String> realms) {
    return list();
  }

  @Override
  public CompletableFuture<Realm.Table> claim(long reservation, String sender) {
    return list();
  }

  @Override
  public CompletableFuture<Realm.Table> release(long reservation) {
    return list();
  }

  @Override
  public CompletableFuture<Realm.Table> set(String realm, String name, Author author) {
    return list();
  }

  @Override
  public CompletableFuture<Realm.Table> remove(String realm, Author author) {
    return list();
  }
}
