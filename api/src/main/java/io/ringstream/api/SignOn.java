package io.ringstream.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What clients send and get for single sign-on by OpenID Connect. */
public final class SignOn {
  private SignOn() {}

  /**
   * How people sign in. The client secret is kept apart, so that no reply can hold it.
   *
   * @param providerCa PEM certificates to trust for the provider, in place of Java's own list
   * @param scopes asked for besides {@code openid}
   * @param nameClaim the claim that names a person
   * @param groupsClaim the claim that lists a person's groups
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Settings(
      String issuer,
      String clientId,
      List<Grant> groups,
      List<String> scopes,
      String nameClaim,
      String groupsClaim,
      long sessionSeconds,
      @Nullable String providerCa) {
    public static final List<String> USUAL_SCOPES = List.of("email", "profile");
    public static final String USUAL_NAME_CLAIM = "email";
    public static final String USUAL_GROUPS_CLAIM = "groups";
    public static final long USUAL_SESSION_SECONDS = 12 * 3_600;

    /** Settings with the usual scopes, claims and length of a session. */
    public Settings(String issuer, String clientId, List<Grant> groups) {
      this(
          issuer,
          clientId,
          groups,
          USUAL_SCOPES,
          USUAL_NAME_CLAIM,
          USUAL_GROUPS_CLAIM,
          USUAL_SESSION_SECONDS,
          null);
    }
  }

  /** The role that the members of a group get. Only hunters can have a {@code tagPrefix}. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Grant(String group, Token.Role role, @Nullable String tagPrefix) {}

  /** Where to send the browser, and the {@code state} with which it must come back. */
  public record Start(String url, String state) {}

  /**
   * Somebody who is signed in or shut out.
   *
   * @param role that of the newest session, or null without one; the same goes for the times
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Person(
      String name,
      boolean shutOut,
      int sessions,
      Token.@Nullable Role role,
      @Nullable Instant signedInAt,
      @Nullable Instant expiresAt) {}

  /** Everybody who is signed in or shut out, by name. */
  public record People(List<Person> people) {}
}
