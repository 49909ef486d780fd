package io.ringstream.ingest.format.field;

import com.google.common.collect.ImmutableSetMultimap;
import java.time.Year;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Collections;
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

  private static final ImmutableSetMultimap<String, ZoneOffset> OFFSETS = knownToTheJdk();

  private ZoneAbbreviations() {}

  /** That is the stated zone, unless the abbreviation is known and that zone never has it. */
  static ZoneId meaning(String name, ZoneId stated, int year) throws BadRecordException {
    Set<ZoneOffset> offsets = OFFSETS.get(name);
    if (offsets.isEmpty() || !Collections.disjoint(offsets, offsetsOf(stated, year))) {
      return stated;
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
    for (String id : ZoneId.getAvailableZoneIds()) {
      TimeZone zone = TimeZone.getTimeZone(id);
      offsets.put(nameOf(zone, false), ZoneOffset.ofTotalSeconds(zone.getRawOffset() / 1000));
      if (zone.useDaylightTime()) {
        int millis = zone.getRawOffset() + zone.getDSTSavings();
        offsets.put(nameOf(zone, true), ZoneOffset.ofTotalSeconds(millis / 1000));
      }
    }
    // The zone database has these for the Philippines and Israel, and the JDK may not.
    return offsets.put("PST", ZoneOffset.ofHours(8)).put("IST", ZoneOffset.ofHours(2)).build();
  }

  private static String nameOf(TimeZone zone, boolean inSummer) {
    return zone.getDisplayName(inSummer, TimeZone.SHORT, Locale.US);
  }
}
