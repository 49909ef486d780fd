package io.ringstream.ring.head;

import io.ringstream.ring.head.PendingQueries.Question;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Questions in the order of a number, so that an event visits only those that it concerns. */
final class QuestionIndex {
  private final TreeMap<Place, Question> ordered =
      new TreeMap<>(Comparator.comparingLong(Place::key).thenComparingLong(Place::serial));
  private final Map<Question, Place> places = new HashMap<>();

  private record Place(long key, long serial) {}

  /** Adds the question, or moves it. */
  void put(Question question, long key) {
    var place = new Place(key, question.serial);
    if (!place.equals(places.get(question))) {
      remove(question);
      places.put(question, place);
      ordered.put(place, question);
    }
  }

  void remove(Question question) {
    Place place = places.remove(question);
    if (place != null) {
      ordered.remove(place);
    }
  }

  /** The lowest key, unless {@code limit} is lower. */
  long lowestKey(long limit) {
    return ordered.isEmpty() ? limit : Math.min(limit, ordered.firstKey().key());
  }

  Optional<Question> firstUpTo(long key) {
    return Optional.ofNullable(ordered.firstEntry())
        .filter(first -> first.getKey().key() <= key)
        .map(Map.Entry::getValue);
  }

  List<Question> upTo(long key) {
    return List.copyOf(ordered.headMap(new Place(key, Long.MAX_VALUE)).values());
  }
}
