package io.ringstream.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A standing question that raises alerts. This summary holds neither its names nor its secrets.
 *
 * @param names how many distinct names its list {@code a} has
 * @param targets how many its list {@code b} has, or {@code null} without one
 * @param alerting how many names have alerted and still match
 * @param lastAlert the number of its newest alert, or 0
 * @param suspended its view is not ready, so it is not being checked
 * @param limited it leaves some alerts out, as when it has raised {@code maxAlerts} of them
 * @param owner the {@linkplain Identity#name name} of whoever first set it, or was given it
 */
public record Watch(
    String id,
    int names,
    @Nullable Integer targets,
    int alerting,
    long lastAlert,
    @Nullable Delivery webhook,
    String setBy,
    Instant setAt,
    @Nullable String view,
    boolean suspended,
    boolean eachNeighbor,
    @Nullable Integer maxAlerts,
    boolean limited,
    String owner,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String groupOf,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer everySeconds,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long minSize) {
  /** The most names of one watch, and of all watches with targets together. */
  public static final int MAX_NAMES = 250_000;

  public static final int DEFAULT_EVERY_SECONDS = 60;
  public static final int MAX_EVERY_SECONDS = 7 * 86_400;

  /** A watch with a {@code minSize} keeps track of this many groups. */
  public static final int MAX_LARGE_GROUPS = 1_000;

  public static final int DEFAULT_MAX_ALERTS = 10_000;
  public static final int HIGHEST_MAX_ALERTS = 100_000;

  /**
   * The most that the names of one watch may have, since it travels between nodes as one message.
   */
  public static final long MAX_BYTES = 12 << 20;

  /** In the audit log's entry for a watch that is set, this comes before its webhook's origin. */
  public static final String AUDIT_WEBHOOK = ", posting to ";

  /**
   * What a client sets.
   *
   * @param a the names that can alert
   * @param b the names to which they must be connected; without it, they need only be entities
   * @param webhook the URL to which each alert is posted
   * @param authorization the value of the {@code Authorization} header of those posts
   * @param secret the key that signs them. The cluster makes one if none is given.
   * @param view the view in which they must be connected, in place of the main graph
   * @param eachNeighbor without {@code b}: a name alerts once for each of its neighbours
   * @param maxAlerts how many such alerts the watch may raise in all
   * @param expires for some names of {@code a}, the time from which they raise no alert
   * @param format the form of the posts, if they are not to be plain alerts
   * @param owner gives the watch to that token or person, which a hunter cannot do
   * @param follows for some names, those of the same list that the watch has gained from them. A
   *     backup has it, so that they still stay when the restored watch is set again.
   * @param groupOf in place of {@code a}: it alerts when this entity's group changes
   * @param everySeconds the least time between two such alerts
   * @param minSize in place of {@code a}: it alerts for each group with at least so many members
   */
  public record Definition(
      List<String> a,
      @Nullable List<String> b,
      @Nullable String webhook,
      @Nullable String authorization,
      @Nullable String secret,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String view,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean eachNeighbor,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer maxAlerts,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Instant> expires,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Format format,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String owner,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, List<String>> follows,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String groupOf,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer everySeconds,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long minSize) {
    public Definition {
      a = Objects.requireNonNullElse(a, List.of());
      expires = Objects.requireNonNullElse(expires, Map.of());
      follows = Objects.requireNonNullElse(follows, Map.of());
    }

    public Definition(
        List<String> a,
        @Nullable List<String> b,
        @Nullable String webhook,
        @Nullable String authorization,
        @Nullable String secret) {
      this(a, b, webhook, authorization, secret, null, false, null, Map.of(), null, null);
    }

    public Definition(
        List<String> a,
        @Nullable List<String> b,
        @Nullable String webhook,
        @Nullable String authorization,
        @Nullable String secret,
        @Nullable String view,
        boolean eachNeighbor,
        @Nullable Integer maxAlerts,
        Map<String, Instant> expires,
        @Nullable Format format,
        @Nullable String owner) {
      this(
          a,
          b,
          webhook,
          authorization,
          secret,
          view,
          eachNeighbor,
          maxAlerts,
          expires,
          format,
          owner,
          Map.of(),
          null,
          null,
          null);
    }

    public static Definition of(List<String> a, @Nullable List<String> b) {
      return new Definition(a, b, null, null, null);
    }

    /** Alerts when that entity's group changes, at most once in so many seconds. */
    public static Definition ofGroup(String entity, int everySeconds) {
      return of(List.of(), null).onGroups(entity, everySeconds, null);
    }

    /** Alerts once for each group that has, or comes to have, at least so many members. */
    public static Definition ofGroupsFrom(long minSize) {
      return of(List.of(), null).onGroups(null, null, minSize);
    }

    public Definition onGroups(
        @Nullable String entity, @Nullable Integer seconds, @Nullable Long size) {
      return new Definition(
          a,
          b,
          webhook,
          authorization,
          secret,
          view,
          eachNeighbor,
          maxAlerts,
          expires,
          format,
          owner,
          follows,
          entity,
          seconds,
          size);
    }

    public Definition inView(String id) {
      return new Definition(
          a,
          b,
          webhook,
          authorization,
          secret,
          id,
          eachNeighbor,
          maxAlerts,
          expires,
          format,
          owner,
          follows,
          groupOf,
          everySeconds,
          minSize);
    }

    public Definition forEachNeighbor(int mostAlerts) {
      return new Definition(
          a,
          b,
          webhook,
          authorization,
          secret,
          view,
          true,
          mostAlerts,
          expires,
          format,
          owner,
          follows,
          groupOf,
          everySeconds,
          minSize);
    }

    public Definition expiring(Map<String, Instant> times) {
      return new Definition(
          a,
          b,
          webhook,
          authorization,
          secret,
          view,
          eachNeighbor,
          maxAlerts,
          times,
          format,
          owner,
          follows,
          groupOf,
          everySeconds,
          minSize);
    }

    public Definition postedAs(@Nullable Format form) {
      return new Definition(
          a,
          b,
          webhook,
          authorization,
          secret,
          view,
          eachNeighbor,
          maxAlerts,
          expires,
          form,
          owner,
          follows,
          groupOf,
          everySeconds,
          minSize);
    }

    public Definition ownedBy(@Nullable String name) {
      return new Definition(
          a,
          b,
          webhook,
          authorization,
          secret,
          view,
          eachNeighbor,
          maxAlerts,
          expires,
          format,
          name,
          follows,
          groupOf,
          everySeconds,
          minSize);
    }

    public Definition postingTo(String url, @Nullable String header, @Nullable String key) {
      return new Definition(
          a,
          b,
          url,
          header,
          key,
          view,
          eachNeighbor,
          maxAlerts,
          expires,
          format,
          owner,
          follows,
          groupOf,
          everySeconds,
          minSize);
    }

    public Definition withoutWebhook() {
      return new Definition(
          a,
          b,
          null,
          null,
          null,
          view,
          eachNeighbor,
          maxAlerts,
          expires,
          null,
          owner,
          follows,
          groupOf,
          everySeconds,
          minSize);
    }
  }

  /** A message for Slack's incoming webhooks, or an event for Splunk's HTTP Event Collector. */
  public enum Format {
    SLACK,
    SPLUNK
  }

  /**
   * How a webhook is doing.
   *
   * @param origin only the scheme, host and port, because the path of a webhook is often a secret
   * @param pending whether some alerts have yet to be delivered
   * @param error why the last attempt failed, or {@code null} if it did not
   */
  public record Delivery(String origin, boolean pending, @Nullable String error) {}

  /**
   * The reply to setting a watch. {@code secret} signs its webhook's posts. It is {@code null}
   * without a webhook, and for every token but the one that chose the secret or first got it.
   */
  public record Saved(Watch watch, @Nullable String secret) {}
}
