package io.ringstream.admin.restore;

import io.ringstream.api.Backup;
import io.ringstream.api.Token;
import io.ringstream.backup.format.Revocations;
import io.ringstream.metadata.AccessTokens;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out whom a restored cluster lets in.
 *
 * @param tokens those of the backup
 * @param since what the store's clusters have revoked, also after the backup. Null if that cannot
 *     be read.
 */
record AccessRestore(List<Token> tokens, @Nullable Revocations since, boolean withTokens) {
  List<Token> tokensToAdd() {
    return withTokens && since != null ? since.stillInForce(tokens) : List.of();
  }

  /** The backup's, with the people who were shut out after it. Null if there are none. */
  Backup.@Nullable Safeguards safeguards(Backup.@Nullable Safeguards ofBackup) {
    var none = Backup.Safeguards.NONE;
    Backup.Safeguards then = Objects.requireNonNullElse(ofBackup, none);
    List<Backup.ShutOut> later = since == null ? List.of() : since.shutOut();
    var all =
        new Backup.Safeguards(
            then.clockJumps(),
            Stream.concat(then.shutOut().stream(), later.stream()).distinct().toList(),
            then.learned());
    return all.equals(none) ? null : all;
  }

  /** The people whom the first step may have missed. Null if there are none. */
  Backup.@Nullable Safeguards stillToShutOut(Supplier<RestoreHistory> readHistory) {
    if (since == null || since.shutOut().isEmpty()) {
      return null;
    }
    RestoreHistory history = readHistory.get();
    List<Backup.ShutOut> people =
        since.shutOut().stream().filter(person -> !history.hasLetIn(person.name())).toList();
    return people.isEmpty() ? null : new Backup.Safeguards(List.of(), people, null);
  }

  /**
   * Says what has become of each token, given the cluster's. Returns false if the revocations are
   * unknown, or a token awaits its site.
   */
  boolean report(List<Token> own, Consumer<String> notes) {
    if (since == null) {
      notes.accept(
          "A file in the folder revocations in the store cannot be read, so no token comes back, and people who were shut out after the backup are not. The nodes' logs name it. Repair it, or delete it to do without, and add --resume.");
      return false;
    }
    if (!since.shutOut().isEmpty()) {
      notes.accept(
          since.shutOut().stream()
              .map(Backup.ShutOut::name)
              .distinct()
              .collect(
                  Collectors.joining(", ", "The store names these people as shut out: ", ".")));
    }
    tokens.stream()
        .filter(token -> !token.name().equals(AccessTokens.FIRST))
        .collect(
            Collectors.groupingBy(
                token -> outcome(token, own),
                TreeMap::new,
                Collectors.mapping(Token::name, Collectors.joining(", "))))
        .forEach((outcome, names) -> notes.accept(outcome + ": " + names + "."));
    List<String> awaiting = own.stream().filter(Token::awaitsSite).map(Token::name).toList();
    if (!awaiting.isEmpty()) {
      notes.accept(
          "Run \"ringstream token site NAME SITE\" for each of these sensor tokens, with '' as the site of those in the main network. Until then their private addresses are refused: "
              + String.join(", ", awaiting)
              + ".");
    }
    return awaiting.isEmpty();
  }

  private String outcome(Token token, List<Token> own) {
    if (own.stream().anyMatch(it -> it.accepts(token.sha256()))) {
      return "These tokens work again, with the limits that they had in the backup. Revoke any that was revoked under version 0.3.0, or without this store in reach";
    } else if (since != null && since.secrets().contains(token.sha256())) {
      return "These tokens were revoked or rotated after the backup, and do not come back";
    }
    return withTokens
        ? "This cluster has revoked these tokens, has others of their names, or has no room for them"
        : "These tokens come back only with --resume --with-tokens";
  }
}
