package io.ringstream.gateway.endpoints;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.ringstream.gateway.request.AdmittedRequest;
import io.ringstream.gateway.request.Authenticator;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Hands a token from a command to a browser. A browser keeps every address in its history, so the
 * console's address holds only a ticket, which this node exchanges for the token once. Tickets live
 * in this node's memory alone.
 */
public final class LoginTicketEndpoints {
  private static final Duration LIFETIME = Duration.ofMinutes(10);
  private static final int MAX_TICKETS = 1_000;
  private static final int TICKET_BYTES = 32;

  private final SecureRandom random = new SecureRandom();
  private final Cache<String, String> secrets =
      CacheBuilder.newBuilder().expireAfterWrite(LIFETIME).maximumSize(MAX_TICKETS).build();

  record Issued(String ticket) {}

  record Redeemed(@Nullable String token) {}

  public CompletableFuture<Issued> issue(AdmittedRequest call) {
    call.json().only();
    byte[] bytes = new byte[TICKET_BYTES];
    random.nextBytes(bytes);
    String ticket = HexFormat.of().formatHex(bytes);
    secrets.put(
        ticket,
        Authenticator.secret(List.of(Objects.requireNonNull(call.header("Authorization")))));
    return completedFuture(new Issued(ticket));
  }

  public CompletableFuture<Redeemed> redeem(AdmittedRequest call) {
    return completedFuture(new Redeemed(secrets.asMap().remove(call.id())));
  }
}
