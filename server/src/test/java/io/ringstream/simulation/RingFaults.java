package io.ringstream.simulation;

import static io.ringstream.simulation.World.SECOND;

import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.ring.protocol.RingMessages.RingMessage;
import io.ringstream.ring.protocol.RingMessages.RingResult;
import io.ringstream.ring.protocol.TakeoverMessages.DescribeStage;
import io.ringstream.ring.protocol.TakeoverMessages.RefeedStage;
import java.util.List;
import java.util.function.Predicate;

/**
 * Loses single messages of the ring, so that its head and its stages are replaced while the homes
 * are unharmed. The node that is replaced lives on, and may act until it hears of that.
 */
record RingFaults(World world, Fleet fleet) {
  private static final List<Predicate<RpcRequest<?>>> KINDS =
      List.of(
          RingMessage.class::isInstance,
          RingResult.class::isInstance,
          RingResult.class::isInstance,
          request -> request instanceof RingMessage it && !it.bundles().isEmpty(),
          request -> request instanceof RingMessage it && !it.allStats().isEmpty(),
          request -> request instanceof RingMessage it && it.sealsBefore() > 0,
          request -> request instanceof RingResult it && it.allStats().size() > 1,
          request -> request instanceof RefeedStage || request instanceof DescribeStage);

  void start() {
    world.repeat(SECOND, fleet::isStormy, this::strike);
  }

  private void strike() {
    Predicate<RpcRequest<?>> kind = world.oneOf(KINDS);
    fleet.network().loseNext(request -> fleet.isStormy() && kind.test(request));
  }
}
