package io.ringstream.api;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who a caller is, and what it may do.
 *
 * @param name a token's name, or {@link #PERSON_PREFIX} and the name under which a person signed
 *     in. Owners, quotas and the audit all go by this name.
 * @param tagPrefix every tag that a hunter gives must begin with this; null allows any
 * @param expiresAt null if the caller's credential never expires
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
@JsonIgnoreProperties(
    value = {"kind", "may"},
    allowGetters = true)
public record Identity(
    String name, Token.Role role, @Nullable String tagPrefix, @Nullable Instant expiresAt) {
  /** No token's name holds a colon, so a person is never taken for a token of the same name. */
  public static final String PERSON_PREFIX = "user:";

  public enum Kind {
    TOKEN,
    PERSON
  }

  /** Throws the refusal if the tag lacks its prefix. */
  public void requireMayGive(String tag) {
    if (tagPrefix != null && !tag.startsWith(tagPrefix)) {
      throw new Refusal(
          Code.FORBIDDEN,
          "%s may give only tags that begin with \"%s\".".formatted(describe(name), tagPrefix));
    }
  }

  public static Identity of(Token token) {
    return new Identity(token.name(), token.role(), token.limits().tagPrefix(), token.expiresAt());
  }

  /** The subject of a sentence about the caller of that name, such as "The token ci". */
  public static String describe(String name) {
    return name.startsWith(PERSON_PREFIX)
        ? "The user " + name.substring(PERSON_PREFIX.length())
        : "The token " + name;
  }

  @JsonIgnore
  public boolean isPerson() {
    return name.startsWith(PERSON_PREFIX);
  }

  @JsonProperty
  public Kind kind() {
    return isPerson() ? Kind.PERSON : Kind.TOKEN;
  }

  @JsonProperty
  public List<Permission> may() {
    return Stream.of(Permission.values()).filter(role::may).toList();
  }
}
