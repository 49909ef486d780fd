package io.ringstream.gateway.signon;

import com.google.common.base.Ascii;
import io.ringstream.api.Code;
import io.ringstream.api.Identity;
import io.ringstream.api.Refusal;
import io.ringstream.api.Secrets;
import io.ringstream.api.SignOn;
import io.ringstream.gateway.request.StrictDecoding;
import io.ringstream.service.SignOnApi.VerifiedPerson;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads a person's name and groups from the provider's claims. */
final class PersonClaims {
  static final String EMAIL_VERIFIED = "email_verified";

  /** With its prefix, a name must fit a link's sender. */
  private static final int MAX_NAME_BYTES = 100;

  /** A slash ends the sender in a producer's name. */
  private static final Pattern NAME = Pattern.compile("[^\\p{C}/]+");

  private static final String NAME_RULE =
      "must have 1 to " + MAX_NAME_BYTES + " bytes, and no slash or invisible character";

  private static final Pattern QUOTABLE_GROUP = Pattern.compile("\\P{C}{1,256}");
  private static final int MAX_QUOTED_GROUPS = 10;
  private static final int ACCOUNT_DIGITS = 24;

  private PersonClaims() {}

  static VerifiedPerson read(Map<String, Object> claims, SignOn.Settings settings) {
    String claim = settings.nameClaim();
    if (!(claims.get(claim) instanceof String name)) {
      throw refused(
          "The provider sent no claim \"%s\", which names a person here. An admin may need to ask for another scope, or name another claim."
              .formatted(claim));
    }
    if (!isName(name)) {
      throw refused("The name in the claim \"%s\" %s.".formatted(claim, NAME_RULE));
    }
    if (areNamedByAddress(settings) && hasUnverifiedAddress(claims)) {
      throw refused("The provider has not verified the address " + name + ".");
    }
    String account = Secrets.sha256(settings.issuer() + " " + claims.get("sub"));
    return new VerifiedPerson(
        prefixed(name), account.substring(0, ACCOUNT_DIGITS), groups(claims, settings));
  }

  static boolean areNamedByAddress(SignOn.Settings settings) {
    return settings.nameClaim().equals("email");
  }

  static boolean hasUnverifiedAddress(Map<String, Object> claims) {
    return String.valueOf(claims.get(EMAIL_VERIFIED)).equals("false");
  }

  /** What the audit log calls a person who is refused, whose claims may have no valid name. */
  static String auditedName(Map<String, Object> claims, SignOn.Settings settings) {
    return prefixed(
        claims.get(settings.nameClaim()) instanceof String name && isName(name)
            ? name
            : "(no valid name)");
  }

  /** A name as an admin gives it: with or without its prefix, and in any case. */
  static String named(String given) {
    String name =
        given.startsWith(Identity.PERSON_PREFIX)
            ? given.substring(Identity.PERSON_PREFIX.length())
            : given;
    if (!isName(name)) {
      throw StrictDecoding.invalid("id", NAME_RULE);
    }
    return prefixed(name);
  }

  /** Empty if the claim is missing, or is neither a name nor a list. */
  static Optional<List<String>> groupsIn(@Nullable Object claim) {
    return switch (claim) {
      case String one -> Optional.of(List.of(one));
      case List<?> several -> Optional.of(several.stream().map(String::valueOf).toList());
      case null, default -> Optional.empty();
    };
  }

  /** Whether UserInfo lists groups, and lacks one that gives the ID token's holder a role. */
  static boolean lacksAGroupOf(
      @Nullable Object claimOfUserInfo, Map<String, Object> idToken, SignOn.Settings settings) {
    return groupsIn(claimOfUserInfo)
        .filter(listed -> !listed.containsAll(groups(idToken, settings)))
        .isPresent();
  }

  /** A person may have thousands. These are the ones with a role, or else a few to quote. */
  private static List<String> groups(Map<String, Object> claims, SignOn.Settings settings) {
    List<String> all = groupsIn(claims.get(settings.groupsClaim())).orElse(List.of());
    List<String> mapped =
        settings.groups().stream().map(SignOn.Grant::group).filter(all::contains).toList();
    return mapped.isEmpty()
        ? all.stream().filter(QUOTABLE_GROUP.asMatchPredicate()).limit(MAX_QUOTED_GROUPS).toList()
        : mapped;
  }

  private static boolean isName(String name) {
    return name.getBytes(StandardCharsets.UTF_8).length <= MAX_NAME_BYTES
        && NAME.matcher(name).matches();
  }

  /** Only ASCII is folded. Unicode's rules would turn a Kelvin sign into somebody else's k. */
  private static String prefixed(String name) {
    return Identity.PERSON_PREFIX + Ascii.toLowerCase(name);
  }

  private static Refusal refused(String why) {
    return new Refusal(Code.FORBIDDEN, why);
  }
}
