package io.ringstream.gateway.signon;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.api.SignOn;
import io.ringstream.gateway.request.AdmittedRequest;
import io.ringstream.gateway.request.JsonBody;
import io.ringstream.gateway.request.StrictDecoding;
import io.ringstream.service.ClusterApi;
import java.util.concurrent.CompletableFuture;

/** What an admin does: sets up single sign-on, lists people, and shuts them out. */
public final class SignOnEndpoints {
  private final ClusterApi cluster;
  private final ProviderThreads thread = new ProviderThreads(1);

  public SignOnEndpoints(ClusterApi cluster) {
    this.cluster = cluster;
  }

  public CompletableFuture<SignOn.Settings> settings() {
    return cluster
        .signOn()
        .registration()
        .thenApply(found -> found.orElseThrow(SignOnEndpoints::turnedOff).settings());
  }

  /** Only a new provider is tried first, so that roles can be changed while it is down. */
  public CompletableFuture<SignOn.Settings> set(AdmittedRequest call) {
    var body = new SettingsBody(call.json());
    SignOn.Settings settings = body.settings();
    String clientSecret = body.clientSecret();
    var author = call.author();
    CompletableFuture<?> tried =
        cluster.signOn().knownRegistration().filter(it -> it.isSameClient(settings)).isPresent()
            ? completedFuture(settings)
            : thread.run(call.deadline(), () -> requireDiscovery(settings));
    return tried
        .thenCompose(_ -> cluster.signOn().set(settings, clientSecret, author))
        .thenApply(_ -> settings);
  }

  public CompletableFuture<?> turnOff(AdmittedRequest call) {
    return cluster.signOn().turnOff(call.author()).thenApply(_ -> new SignInEndpoints.Offer(false));
  }

  public static String canonicalId(String id) {
    return PersonClaims.named(id);
  }

  public CompletableFuture<SignOn.Person> person(AdmittedRequest call) {
    String name = call.lastSegment();
    return cluster.signOn().people().thenApply(all -> find(all, name));
  }

  public CompletableFuture<SignOn.Person> setShutOut(AdmittedRequest call) {
    String name = call.lastSegment();
    JsonBody body = call.json().only("shut_out");
    if (!body.has("shut_out")) {
      throw StrictDecoding.invalid("shut_out", "must be true or false");
    }
    return cluster
        .signOn()
        .setShutOut(name, body.isOn("shut_out"), call.author())
        .thenApply(all -> find(all, name));
  }

  static Refusal turnedOff() {
    return new Refusal(
        Code.NOT_FOUND,
        "This cluster has no single sign-on. An admin sets it up with \"ringstream sign-on set\".");
  }

  private static SignOn.Person find(SignOn.People all, String name) {
    return all.people().stream()
        .filter(person -> person.name().equals(name))
        .findFirst()
        .orElseGet(() -> new SignOn.Person(name, false, 0, null, null, null));
  }

  private static SignOn.Settings requireDiscovery(SignOn.Settings settings) {
    try (var connection = new ProviderConnection(settings.providerCa())) {
      OpenIdProvider.discover(connection, settings.issuer());
      return settings;
    } catch (Refusal refusal) {
      throw new Refusal(Code.INVALID_REQUEST, refusal.getMessage() + " Nothing was changed.");
    }
  }
}
