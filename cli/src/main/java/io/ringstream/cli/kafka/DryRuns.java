package io.ringstream.cli.kafka;

import com.google.common.util.concurrent.Uninterruptibles;
import io.ringstream.api.Code;
import io.ringstream.api.Json;
import io.ringstream.api.Preview;
import io.ringstream.api.Refusal;
import io.ringstream.api.Token;
import io.ringstream.client.BodyOptions;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Asks the cluster what is wrong with messages that only the token's facts make readable.
 *
 * @param options the command's
 * @param heldUp is told of each refusal after which the cluster is asked again
 */
record DryRuns(
    BiFunction<byte[], BodyOptions, Preview> cluster,
    BodyOptions options,
    Consumer<Refusal> heldUp) {

  Optional<String> unreadable(byte[] body) {
    return fault(body, options, _ -> false);
  }

  /** The command's own sensor and tags are left out, as no message is to blame for those. */
  Optional<String> beyond(Token.Limits passed, byte[] body) {
    String prefix = passed.sensorPrefix();
    var blameless =
        new BodyOptions(
            options.format(),
            prefix == null || options.sensor() == null ? options.sensor() : prefix,
            List.of(),
            options.extras(),
            options.skipErrors(),
            prefix == null ? options.defaultSensor() : prefix,
            options.declared());
    return fault(
        body,
        blameless,
        refusal -> !passed.equals(Token.Limits.NONE) && passed.equals(limitIn(refusal)));
  }

  /** The one limit of the token for which the refusal was made, or none. */
  static Token.Limits limitIn(Refusal refusal) {
    return Json.MAPPER.convertValue(refusal.where(), Token.Limits.class);
  }

  private Optional<String> fault(byte[] body, BodyOptions sent, Predicate<Refusal> isBlamed) {
    while (true) {
      try {
        return MessageValidator.firstOf(cluster.apply(body, sent).problems());
      } catch (Refusal refusal) {
        if (!refusal.code().isTemporary()) {
          return Optional.of(refusal)
              .filter(it -> it.code() == Code.INVALID_LINK || isBlamed.test(it))
              .map(Refusal::detail);
        }
        heldUp.accept(refusal);
        Uninterruptibles.sleepUninterruptibly(BatchSender.PAUSE);
      }
    }
  }
}
