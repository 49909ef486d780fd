package io.ringstream.question;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Answer;
import io.ringstream.api.Freshness;
import io.ringstream.api.Link;
import io.ringstream.forest.Portion;
import io.ringstream.forest.Sighting;
import io.ringstream.ring.RingMessages.Vantage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Lists a group's members. The last stage that knows the group lists its blocks; some are entities,
 * and some are sets, which earlier stages list in turn.
 *
 * <p>Every join put two lists end to end, so between each member and the next lies one tree link.
 * With those seams, the same expansion lists the spanning tree.
 */
final class MemberPages {
  private final Witnesses witnesses;
  private final Seal seal;
  private final int limit;
  private final boolean withSeams;

  MemberPages(Witnesses witnesses, String entity, int limit, boolean withSeams) {
    this.witnesses = witnesses;
    this.seal = new Seal(witnesses.plan().key(), (withSeams ? "tree " : "members ") + entity);
    this.limit = limit;
    this.withSeams = withSeams;
  }

  CompletableFuture<Answer.Tree> first(Sighting seen) {
    Vantage at = witnesses.vantage();
    if (!seen.isKnown()) {
      return completedFuture(
          new Answer.Tree(
              at.watermark(), at.stale(), at.mutes(), null, 0, List.of(), List.of(), null));
    }
    List<Portion> all = List.of(new Portion.Run(seen.stage(), seen.first(), seen.size()));
    return page(new Cursor(Edition.of(at), seen.label(), seen.size(), all));
  }

  CompletableFuture<Answer.Tree> next(String text, Freshness freshness) {
    return page(
        Cursor.decode(Edition.requireAtHand(seal.open(text), witnesses.vantage(), freshness)));
  }

  private CompletableFuture<Answer.Tree> page(Cursor cursor) {
    return new MemberExpansion(witnesses.stages(), limit, withSeams)
        .expand(cursor.rest())
        .thenCompose(
            portions -> {
              List<Portion> listed =
                  portions.stream()
                      .takeWhile(portion -> !(portion instanceof Portion.Run))
                      .toList();
              Cursor after = cursor.withRest(portions.subList(listed.size(), portions.size()));
              List<Long> addresses = listed.stream().map(MemberPages::address).toList();
              return (withSeams
                      ? witnesses.links(addresses, cursor.edition().watermark())
                      : witnesses.bareLinks(addresses))
                  .thenApply(fetched -> answer(listed, fetched, after));
            });
  }

  private static long address(Portion listed) {
    return listed instanceof Portion.Seam seam
        ? seam.address()
        : ((Portion.Entity) listed).address();
  }

  private Answer.Tree answer(List<Portion> listed, List<Link> fetched, Cursor after) {
    var members = new ArrayList<String>();
    var links = new ArrayList<Link>();
    for (int i = 0; i < listed.size(); i++) {
      if (listed.get(i) instanceof Portion.Entity entity) {
        members.add(entity.nameIn(fetched.get(i)));
      } else {
        links.add(fetched.get(i));
      }
    }
    return new Answer.Tree(
        after.edition().watermark(),
        after.edition().stale(),
        witnesses.vantage().mutes(),
        after.group().text(),
        after.size(),
        members,
        links,
        after.rest().isEmpty() ? null : seal.close(after.encode()));
  }
}
