package io.ringstream.ingest.format.field;

import static com.google.common.collect.ImmutableSetMultimap.flatteningToImmutableSetMultimap;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Sets;
import java.time.Year;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TimeZone;

/**
 * Says which zone an abbreviation such as JST or CST means, beside the one that a sender states.
 */
final class ZoneAbbreviations {
  /** Others have these too, but devices that write them nearly always mean North America's. */
  private static final Map<String, ZoneOffset> USUAL =
      Map.of(
          "EST", ZoneOffset.ofHours(-5),
          "MST", ZoneOffset.ofHours(-7),
          "PST", ZoneOffset.ofHours(-8));

  /** The same within the Americas, where only Cuba has them too. */
  private static final Map<String, ZoneOffset> USUAL_IN_AMERICA =
      Map.of("CST", ZoneOffset.ofHours(-6), "CDT", ZoneOffset.ofHours(-5));

  private static final ImmutableSetMultimap<String, ZoneOffset> OFFSETS = knownToTheJdk();
  private static final ImmutableSetMultimap<String, String> NAMES_BY_ZONE =
      ZoneId.getAvailableZoneIds().stream()
          .collect(
              flatteningToImmutableSetMultimap(
                  id -> id, id -> offsetsByName(id).keySet().stream()));

  private ZoneAbbreviations() {}

  /** That is the stated zone, unless the abbreviation is known and that zone never has it. */
  static ZoneId meaning(String name, ZoneId stated, int year) throws BadRecordException {
    Set<ZoneOffset> offsets = OFFSETS.get(name);
    if (offsets.isEmpty() || NAMES_BY_ZONE.containsEntry(stated.getId(), name)) {
      return stated;
    }
    Set<ZoneOffset> own = offsetsOf(stated, year);
    if (USUAL_IN_AMERICA.containsKey(name)
        && own.stream().allMatch(it -> it.getTotalSeconds() <= -3 * 3600)) {
      return USUAL_IN_AMERICA.get(name);
    }
    Set<ZoneOffset> near = Sets.intersection(own, offsets);
    if (near.size() == 1) {
      return near.iterator().next();
    } else if (offsets.size() > 1 && !USUAL.containsKey(name)) {
      throw new BadRecordException(
          "time is in %s, which means several zones, and the stated %s is none of them"
              .formatted(name, stated));
    }
    return USUAL.getOrDefault(name, offsets.iterator().next());
  }

  private static Set<ZoneOffset> offsetsOf(ZoneId zone, int year) {
    var offsets = new HashSet<ZoneOffset>();
    ZonedDateTime winter = Year.of(year).atDay(1).atStartOfDay(zone);
    offsets.add(winter.getOffset());
    offsets.add(winter.plusMonths(6).getOffset());
    return offsets;
  }

  private static ImmutableSetMultimap<String, ZoneOffset> knownToTheJdk() {
    var offsets = ImmutableSetMultimap.<String, ZoneOffset>builder();
    ZoneId.getAvailableZoneIds().forEach(id -> offsets.putAll(offsetsByName(id).entrySet()));
    // The zone database has these for the Philippines and Israel, and the JDK may not.
    return offsets.put("PST", ZoneOffset.ofHours(8)).put("IST", ZoneOffset.ofHours(2)).build();
  }

  private static Map<String, ZoneOffset> offsetsByName(String id) {
    TimeZone zone = TimeZone.getTimeZone(id);
    var offsets = new HashMap<String, ZoneOffset>();
    offsets.put(nameOf(zone, false), ZoneOffset.ofTotalSeconds(zone.getRawOffset() / 1000));
    if (zone.useDaylightTime()) {
      int millis = zone.getRawOffset() + zone.getDSTSavings();
      offsets.put(nameOf(zone, true), ZoneOffset.ofTotalSeconds(millis / 1000));
    }
    return offsets;
  }

  private static String nameOf(TimeZone zone, boolean inSummer) {
    return zone.getDisplayName(inSummer, TimeZone.SHORT, Locale.US);
  }
}
