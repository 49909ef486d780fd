package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;

import io.ringstream.api.Link;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;

/** A predicate twice over: in CEL for the cluster, and in Java for the oracle. */
record Criterion(String cel, Predicate<Link> matches) {
  static final Criterion EVERYTHING = new Criterion("true", _ -> true);
  static final Criterion NOTHING = new Criterion("false", _ -> false);

  /** One that no {@linkplain Sensors#anonymousLink anonymous link} meets. */
  static Criterion draw(World world) {
    Criterion first = world.hasSmallJobs() && world.chance(0.8) ? small(world) : simple(world);
    String spared = world.oneOf(Sensors.TAGS);
    return world.chance(0.6) ? first : first.sparing(spared);
  }

  Criterion sparing(String tag) {
    return new Criterion(
        cel + " && !('" + tag + "' in tags)", matches.and(link -> !link.tags().contains(tag)));
  }

  /** One whose links a table of pairs can forget: all of them, or only some of each pair's. */
  private static Criterion small(World world) {
    Instant before =
        Sensors.EPOCH.minus(Duration.ofMinutes(world.between(0, Sensors.MINUTES_OF_SMALL_JOBS)));
    String name = Sensors.entity(world.between(0, 3 * Sensors.BUSY_ENTITIES));
    String sensor = world.oneOf(Sensors.NAMES);
    var isOld =
        new Criterion("time < timestamp('" + before + "')", link -> link.time().isBefore(before));
    var hasName =
        new Criterion(
            "(src == '%s' || dst == '%s')".formatted(name, name),
            link -> link.src().equals(name) || link.dst().equals(name));
    var isFromName = new Criterion("src == '" + name + "'", link -> link.src().equals(name));
    var isOfSensor =
        new Criterion("sensor == '" + sensor + "'", link -> link.sensor().equals(sensor));
    Criterion first = world.oneOf(List.of(isOld, hasName, hasName, isFromName));
    return world.chance(0.6) ? first : first.and(world.oneOf(List.of(isOld, isOfSensor)));
  }

  private Criterion and(Criterion other) {
    return new Criterion(cel + " && " + other.cel, matches.and(other.matches));
  }

  private static Criterion simple(World world) {
    Instant before = Sensors.EPOCH.plusMillis(world.between(0, world.nowMicros() / MILLI + 5_000));
    String sensor = world.oneOf(Sensors.NAMES);
    String tag = world.oneOf(Sensors.TAGS);
    String digit = String.valueOf(world.between(0, 9));
    return world.oneOf(
        List.of(
            new Criterion(
                "time < timestamp('" + before + "')", link -> link.time().isBefore(before)),
            new Criterion("sensor == '" + sensor + "'", link -> link.sensor().equals(sensor)),
            new Criterion("'" + tag + "' in tags", link -> link.tags().contains(tag)),
            new Criterion("src.endsWith('" + digit + "')", link -> link.src().endsWith(digit))));
  }
}
