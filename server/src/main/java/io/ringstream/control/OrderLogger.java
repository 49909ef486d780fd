package io.ringstream.control;

import io.ringstream.plan.Directive;
import io.ringstream.plan.Plan;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs when a cut, mute or tagging starts and ends, once that is committed. It leaves out the
 * predicate, which may name what the cut is meant to erase.
 */
final class OrderLogger {
  private static final Logger LOG = LoggerFactory.getLogger(OrderLogger.class);

  private Plan logged;

  OrderLogger(Plan current) {
    this.logged = current;
  }

  void committed(Plan plan) {
    if (plan.version() == logged.version()) {
      return;
    }
    Map<Integer, Class<?>> earlier = new HashMap<>();
    logged.orders().forEach(order -> earlier.put(order.number(), order.state().getClass()));
    for (Directive order : plan.orders()) {
      if (!order.state().getClass().equals(earlier.get(order.number()))) {
        log(order);
      }
    }
    logged = plan;
  }

  private static void log(Directive order) {
    String name = order.kind().name().toLowerCase(Locale.ROOT) + " " + order.terms().id();
    switch (order.state()) {
      case Directive.Queued _ -> {}
      case Directive.Running _ -> LOG.info("The {} has started", name);
      case Directive.Done done ->
          LOG.info(
              "The {} took effect at watermark {}, and dropped {} links",
              name,
              done.watermark(),
              done.dropped());
      case Directive.Failed failed -> LOG.warn("The {} has failed: {}", name, failed.reason());
      case Directive.Cancelled _ -> LOG.info("The {} was cancelled", name);
    }
  }
}
