package io.ringstream.client;

import io.ringstream.api.Answer;
import io.ringstream.api.ChainRule;
import io.ringstream.api.LinkFilter;
import io.ringstream.api.LinkOrder;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Questions about the stored links that pass one filter. A listing is a lazy stream of pages, all
 * of one watermark, of which some may be empty. If a cut overtakes it, it throws a refusal with the
 * code {@code CURSOR_EXPIRED}.
 */
public final class LinkQueries {
  private final Ringstream cluster;
  private final LinkFilter filter;

  LinkQueries(Ringstream cluster, LinkFilter filter) {
    this.cluster = cluster;
    this.filter = filter;
  }

  /** Each neighbour once, in the order of their names. */
  public Stream<Answer.Neighbors> neighbors(String entity, int pageSize) {
    return neighbors(entity, false, pageSize);
  }

  /** With {@code approximate}, a page that would take long counts only some links, and says so. */
  public Stream<Answer.Neighbors> neighbors(String entity, boolean approximate, int pageSize) {
    return pages(
        () ->
            request("neighbors", pageSize)
                .query("entity", entity)
                .queryIfGiven("approximate", approximate ? "true" : null),
        Answer.Neighbors.class,
        Answer.Neighbors::next);
  }

  /** The links of an entity, of a pair, or, with neither, all that pass the filter. */
  public Stream<Answer.Links> links(@Nullable String entity, @Nullable String other, int pageSize) {
    return links(entity, other, LinkOrder.ARRIVAL, pageSize);
  }

  /** The same, in that order. */
  public Stream<Answer.Links> links(
      @Nullable String entity, @Nullable String other, LinkOrder order, int pageSize) {
    return pages(
        () ->
            request("links", pageSize)
                .queryIfGiven("entity", entity)
                .queryIfGiven("other", other)
                .queryIfGiven("order", order == LinkOrder.ARRIVAL ? null : order),
        Answer.Links.class,
        Answer.Links::next);
  }

  /** What lies within some hops, without going on from entities with more neighbours than that. */
  public Answer.Reach reach(String entity, int hops, @Nullable Integer maxDegree, int limit) {
    return reach(entity, hops, maxDegree, ChainRule.ANY, false, limit);
  }

  /** The same, by the chains that the rule allows. {@code withLinks} adds the links among them. */
  public Answer.Reach reach(
      String entity,
      int hops,
      @Nullable Integer maxDegree,
      ChainRule rule,
      boolean withLinks,
      int limit) {
    Request request =
        request("reach", rule, limit)
            .query("entity", entity)
            .query("hops", hops)
            .queryIfGiven("max_degree", maxDegree)
            .queryIfGiven("links", withLinks ? "true" : null);
    return cluster.ask(request, Answer.Reach.class);
  }

  /** Names by their beginning, by {@code *.example.com}, or by {@code 10.1.2.0/24}. */
  public Answer.Search search(String pattern, int limit) {
    return cluster.ask(request("search", limit).query("q", pattern), Answer.Search.class);
  }

  /** A chain of links. The answer says whether it is proven to be a shortest one. */
  public Answer.Path path(String a, String b, int limit) {
    return path(a, b, ChainRule.ANY, limit);
  }

  /** The same, among the chains from {@code a} to {@code b} that the rule allows. */
  public Answer.Path path(String a, String b, ChainRule rule, int limit) {
    return cluster.ask(request("path", rule, limit).query("a", a).query("b", b), Answer.Path.class);
  }

  /**
   * How the entity's group grew, by the times of the links, as long as it had at most that size.
   */
  public Answer.History history(String entity, int maxSize) {
    return cluster.ask(
        request("history").query("entity", entity).query("max_size", maxSize),
        Answer.History.class);
  }

  /** The entities with most distinct neighbours. The answer says whether it is an estimate. */
  public Answer.Hubs hubs(int limit) {
    return cluster.ask(request("hubs", limit), Answer.Hubs.class);
  }

  private <T extends Answer> Stream<T> pages(
      Supplier<Request> request, Class<T> type, Function<T, @Nullable String> next) {
    return Stream.iterate(
        cluster.ask(request.get(), type),
        Objects::nonNull,
        page ->
            next.apply(page) == null
                ? null
                : cluster.after(page, next.apply(page), request.get(), type));
  }

  private Request request(String question, ChainRule rule, int limit) {
    return request(question, limit)
        .queryIfGiven("directed", rule.directed() ? "true" : null)
        .queryIfGiven("time_ordered", rule.timeOrdered() ? "true" : null);
  }

  private Request request(String question, int limit) {
    return request(question).query("limit", limit);
  }

  private Request request(String question) {
    return new Request("GET", "/v1/" + question)
        .queryIfGiven("where", filter.where())
        .queryIfGiven("muted", filter.muted() ? "true" : null);
  }
}
