package io.ringstream.gateway.endpoints;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.ringstream.gateway.request.AdmittedRequest;
import io.ringstream.gateway.request.Authenticator;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Hands a token from a command to a browser. A browser keeps every address in its history, so the
 * console's address holds only a ticket, which this node exchanges for the token once. Tickets live
 * in this node's memory alone. Each token has its own few, so that no caller can evict another's.
 */
public final class LoginTicketEndpoints {
  private static final Duration LIFETIME = Duration.ofMinutes(10);
  private static final int MAX_TICKETS_PER_TOKEN = 32;
  private static final int TICKET_BYTES = 32;

  private final SecureRandom random = new SecureRandom();
  private final Cache<String, String> secrets =
      CacheBuilder.newBuilder().expireAfterWrite(LIFETIME).build();

  /** The newest tickets of each token's name, oldest first. Guarded by this object's lock. */
  private final Cache<String, Queue<String>> ticketsByCaller =
      CacheBuilder.newBuilder().expireAfterWrite(LIFETIME).build();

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
    keepNewest(call.caller(), ticket);
    return completedFuture(new Issued(ticket));
  }

  public CompletableFuture<Redeemed> redeem(AdmittedRequest call) {
    return completedFuture(new Redeemed(secrets.asMap().remove(call.id())));
  }

  private synchronized void keepNewest(String caller, String ticket) {
    Queue<String> tickets =
        Objects.requireNonNullElseGet(ticketsByCaller.getIfPresent(caller), ArrayDeque::new);
    tickets.add(ticket);
    if (tickets.size() > MAX_TICKETS_PER_TOKEN) {
      secrets.invalidate(tickets.remove());
    }
    ticketsByCaller.put(caller, tickets);
  }
}
