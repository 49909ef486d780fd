package io.ringstream.question;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Answer;
import io.ringstream.api.Code;
import io.ringstream.api.Freshness;
import io.ringstream.api.Refusal;
import io.ringstream.forest.Address;
import io.ringstream.forest.Portion;
import io.ringstream.forest.Sighting;
import io.ringstream.ring.RingMessages.Vantage;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Lists a group's members. The last stage that knows the group lists its blocks; some are entities,
 * and some are sets, which earlier stages list in turn. One sweep back to the head fills a page.
 */
final class MemberPages {
  private MemberPages() {}

  static CompletableFuture<Answer.Members> first(
      Witnesses witnesses, String entity, Sighting seen, int limit) {
    Vantage at = witnesses.vantage();
    if (!seen.isKnown()) {
      return completedFuture(
          new Answer.Members(at.watermark(), at.stale(), at.mutes(), null, 0, List.of(), null));
    }
    Sighting.Step last = requireNonNull(seen.steps()).getLast();
    List<Portion> all = List.of(new Portion.Run(last.stage(), last.first(), seen.size()));
    return page(
        witnesses,
        entity,
        new Cursor(at.watermark(), at.stale(), at.layout(), seen.label(), seen.size(), all),
        limit);
  }

  /**
   * {@code now} is from a question asked just now, so a cursor never outlives a completed cut. All
   * pages are one answer, as fresh or stale as the first.
   */
  static CompletableFuture<Answer.Members> next(
      Witnesses now, String entity, String text, int limit, Freshness freshness) {
    Cursor cursor = Cursor.decode(text, now.plan().key(), entity);
    if (!cursor.layout().equals(now.vantage().layout())
        || cursor.watermark() < freshness.minWatermark()) {
      throw new Refusal(
          Code.CURSOR_EXPIRED,
          "The graph that this cursor lists is no longer at hand, after a cut or a repair, or is older than min_watermark. Start again from the first page.");
    }
    return page(now, entity, cursor, limit);
  }

  private static CompletableFuture<Answer.Members> page(
      Witnesses witnesses, String entity, Cursor cursor, int limit) {
    int lastStage = ((Portion.Run) cursor.rest().getLast()).stage();
    return sweep(witnesses, lastStage, cursor.rest(), limit)
        .thenCompose(
            portions -> {
              List<Long> ends =
                  portions.stream()
                      .takeWhile(Portion.Entity.class::isInstance)
                      .map(portion -> ((Portion.Entity) portion).address())
                      .toList();
              List<Portion> rest = portions.subList(ends.size(), portions.size());
              String next =
                  rest.isEmpty()
                      ? null
                      : new Cursor(
                              cursor.watermark(),
                              cursor.stale(),
                              cursor.layout(),
                              cursor.group(),
                              cursor.size(),
                              rest)
                          .encode(witnesses.plan().key(), entity);
              return witnesses
                  .links(ends)
                  .thenApply(
                      links -> {
                        List<String> names =
                            IntStream.range(0, ends.size())
                                .mapToObj(
                                    i ->
                                        Address.isDst(ends.get(i))
                                            ? links.get(i).dst()
                                            : links.get(i).src())
                                .toList();
                        return new Answer.Members(
                            cursor.watermark(),
                            cursor.stale(),
                            witnesses.vantage().mutes(),
                            cursor.group().text(),
                            cursor.size(),
                            names,
                            next);
                      });
            });
  }

  private static CompletableFuture<List<Portion>> sweep(
      Witnesses witnesses, int fromStage, List<Portion> portions, int limit) {
    int stage = nextStage(fromStage, portions, limit);
    return stage < 0
        ? completedFuture(portions)
        : witnesses
            .unfold(stage, portions, limit)
            .thenCompose(unfolded -> sweep(witnesses, stage - 1, unfolded, limit));
  }

  /**
   * The last stage that may have something to add to this page; -1 once the page is all entities.
   */
  private static int nextStage(int fromStage, List<Portion> portions, int limit) {
    int stage = -1;
    long members = 0;
    for (Iterator<Portion> all = portions.iterator(); all.hasNext() && members < limit; ) {
      Portion portion = all.next();
      members += portion.size();
      stage =
          Math.max(
              stage,
              switch (portion) {
                case Portion.Entity _ -> -1;
                case Portion.Inherited _ -> fromStage;
                case Portion.Run run -> run.stage();
              });
    }
    return stage;
  }
}
