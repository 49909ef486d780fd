package io.ringstream.harness.oracle;

import io.ringstream.api.Answer;
import io.ringstream.harness.history.Exchange;
import io.ringstream.harness.history.History.Asking;
import io.ringstream.harness.history.Question;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** A question that was answered: with one page, or with several if it asked for members. */
record Claim(Question question, List<Page> pages) {

  record Page(Exchange exchange, Answer answer) {}

  static Optional<Claim> of(Asking asking, Replies replies) {
    Question question = asking.question();
    var pages = new ArrayList<Page>(1);
    for (Exchange exchange : asking.exchanges()) {
      boolean hasCursor = !pages.isEmpty();
      replies
          .read(exchange, typeOf(question), question, hasCursor)
          .ifPresent(answer -> pages.add(new Page(exchange, answer)));
    }
    return pages.isEmpty() ? Optional.empty() : Optional.of(new Claim(question, pages));
  }

  /** The highest watermark at which the true links are needed to judge those claims. */
  static OptionalLong lastAboutLinks(List<Claim> claims) {
    return claims.stream()
        .filter(claim -> Question.Kind.ABOUT_LINKS.contains(claim.question().kind()))
        .mapToLong(Claim::watermark)
        .max();
  }

  Answer answer() {
    return pages.getFirst().answer();
  }

  long watermark() {
    return answer().watermark();
  }

  @Override
  public String toString() {
    return "to " + question + ", " + pages.getFirst().exchange();
  }

  private static Class<? extends Answer> typeOf(Question question) {
    return switch (question.kind()) {
      case CONNECTED -> Answer.Connected.class;
      case GROUP -> Answer.Group.class;
      case SUMMARY -> Answer.Summary.class;
      case MEMBERS -> Answer.Members.class;
      case PATH -> Answer.Chain.class;
      case NEIGHBORS -> Answer.Neighbors.class;
      case LINKS -> Answer.Links.class;
      case REACH -> Answer.Reach.class;
      case SEARCH -> Answer.Search.class;
      case FILTERED_PATH -> Answer.Path.class;
    };
  }
}
