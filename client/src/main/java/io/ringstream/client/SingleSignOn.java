package io.ringstream.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.ringstream.api.Code;
import io.ringstream.api.Json;
import io.ringstream.api.Refusal;
import io.ringstream.api.SignOn;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Single sign-on: signing in and out, and for an admin its settings and its people. */
public final class SingleSignOn {
  private static final String SETTINGS = "/v1/sign-on";
  private static final String PEOPLE = "/v1/people";
  private static final int MAX_TRIES_TO_FINISH = 10;
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final Transport transport;
  private final Duration timeout;

  private record Outcome(boolean active) {}

  private record Offer(boolean enabled) {}

  SingleSignOn(Transport transport, Duration timeout) {
    this.transport = transport;
    this.timeout = timeout;
  }

  /**
   * Begins to sign in with this client's token, which must be a new secret.
   *
   * @param reauthenticate makes the provider ask who it is, even if it remembers the browser
   */
  public SignOn.Start start(URI redirect, boolean reauthenticate) {
    Request request =
        new Request("POST", "/sign-on/start")
            .query("redirect_uri", redirect)
            .query("reauthenticate", reauthenticate);
    return transport.call(request, SignOn.Start.class, timeout);
  }

  /** Hands in the code that the browser brought back. This client's token then works. */
  public void finish(URI redirect, String code) {
    Request request =
        new Request("POST", "/sign-on/finish").query("redirect_uri", redirect).query("code", code);
    for (int tries = 1; ; tries++) {
      try {
        transport.call(request, Outcome.class, timeout);
        return;
      } catch (Refusal refusal) {
        // An earlier try may have spent the code, and still be on its way to a session.
        boolean isOvertaken =
            refusal.code() == Code.UNAUTHENTICATED && (tries > 1 || refusal.isInDoubt());
        if (!isOvertaken || tries == MAX_TRIES_TO_FINISH) {
          throw refusal;
        }
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
  }

  /** Ends this client's session, on every node. */
  public void signOut() {
    transport.call(new Request("POST", "/v1/sign-out").json(Map.of()), Outcome.class, timeout);
  }

  /** Throws {@code not_found} while single sign-on is off. */
  public SignOn.Settings settings() {
    return transport.call(new Request("GET", SETTINGS), SignOn.Settings.class, timeout);
  }

  /** A null secret keeps the one that is stored, and an empty one is for a public client. */
  public SignOn.Settings set(SignOn.Settings settings, @Nullable String clientSecret) {
    ObjectNode body = Json.MAPPER.valueToTree(settings);
    Request request = new Request("PUT", SETTINGS).json(body.put("client_secret", clientSecret));
    return transport.call(request, SignOn.Settings.class, timeout);
  }

  /** Ends every session, and forgets the settings. */
  public void turnOff() {
    transport.call(new Request("DELETE", SETTINGS), Offer.class, timeout);
  }

  /** Everybody who is signed in or shut out. */
  public List<SignOn.Person> people() {
    return transport.call(new Request("GET", PEOPLE), SignOn.People.class, timeout).people();
  }

  /** Any name has an answer, with or without {@code user:} before it. */
  public SignOn.Person person(String name) {
    return transport.call(new Request("GET", PEOPLE, name), SignOn.Person.class, timeout);
  }

  /** Ends a person's sessions, and refuses new ones until {@link #letIn}. */
  public SignOn.Person shutOut(String name) {
    return setShutOut(name, true);
  }

  public SignOn.Person letIn(String name) {
    return setShutOut(name, false);
  }

  private SignOn.Person setShutOut(String name, boolean shutOut) {
    Request request = new Request("PUT", PEOPLE, name).json(Map.of("shut_out", shutOut));
    return transport.call(request, SignOn.Person.class, timeout);
  }
}
