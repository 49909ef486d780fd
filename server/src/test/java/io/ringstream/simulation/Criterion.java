package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;

import io.ringstream.api.Link;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;

/** A predicate twice over: in CEL for the cluster, and in Java for the oracle. */
record Criterion(String cel, Predicate<Link> matches) {
  static final Criterion EVERYTHING = new Criterion("true", _ -> true);

  /** One that no {@linkplain Sensors#anonymousLink anonymous link} meets. */
  static Criterion draw(World world) {
    Criterion first = simple(world);
    String spared = world.oneOf(Sensors.TAGS);
    return world.chance(0.6) ? first : first.sparing(spared);
  }

  Criterion sparing(String tag) {
    return new Criterion(
        cel + " && !('" + tag + "' in tags)", matches.and(link -> !link.tags().contains(tag)));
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
