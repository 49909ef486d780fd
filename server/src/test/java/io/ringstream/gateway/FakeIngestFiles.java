package io.ringstream.gateway;

import io.ringstream.api.SenderFact;
import io.ringstream.api.Token;
import io.ringstream.service.Author;
import io.ringstream.service.ClusterApi;
import io.ringstream.service.Mishap;
import io.ringstream.service.Spelling;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/** Has one mapping, called "vpn", and one asset. It answers as {@code answer} allows. */
public class FakeIngestFiles implements ClusterApi.IngestFiles {
  public final List<String> warnings = new CopyOnWriteArrayList<>();
  private final Supplier<CompletableFuture<?>> answer;

  FakeIngestFiles(Supplier<CompletableFuture<?>> answer) {
    this.answer = answer;
  }

  @Override
  public Optional<Supplier<String>> mapping(String name) {
    return Optional.ofNullable(
        name.equals("vpn") ? () -> "rules: [{links: [{src: r.a, dst: r.b}]}]" : null);
  }

  @Override
  public List<String> mappingNames() {
    return List.of("vpn");
  }

  @Override
  public Optional<Supplier<String>> assets() {
    return Optional.of(() -> "name\npc1.corp.example\n");
  }

  @Override
  public Optional<Token> token(String name) {
    return Optional.empty();
  }

  @Override
  public void noteMissing(String token, SenderFact fact) {}

  @Override
  public void noteMishap(String token, Mishap mishap, String example) {
    warnings.add(mishap.warning(token, example));
  }

  @Override
  public CompletableFuture<?> noteSpellings(List<Spelling> used) {
    return answer.get();
  }

  @Override
  public CompletableFuture<?> refresh() {
    return answer.get();
  }

  @Override
  public CompletableFuture<?> setMapping(String name, String text, Author author) {
    return answer.get();
  }

  @Override
  public CompletableFuture<?> setAssets(String csv, Author author) {
    return answer.get();
  }
}
