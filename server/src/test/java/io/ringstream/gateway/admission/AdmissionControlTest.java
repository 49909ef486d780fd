package io.ringstream.gateway.admission;

import static io.ringstream.gateway.admission.AdmissionControl.Cost.BATCH;
import static io.ringstream.gateway.admission.AdmissionControl.Cost.COSTLY;
import static io.ringstream.gateway.admission.AdmissionControl.Cost.LIGHT;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.gateway.admission.AdmissionControl.Claim;
import io.ringstream.platform.fair.ClientKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class AdmissionControlTest {
  private static final long MIB = 1 << 20;
  private static final long ROOM = GatewayFixture.SMALLEST_ROOM_BYTES;

  private final AdmissionControl admission =
      new AdmissionControl(new GatewayLimits(ROOM, 1, 3, 2, 1, 1));

  @Test
  void aFullGatewayStillAdmitsTheBatchesThatHaveWaitedLongest() {
    List<Claim> claims = new ArrayList<>(takeAll("flood"));
    for (int i = 0; i < 6; i++) {
      claims.add(retry(600_000L * (i + 1)));
    }

    assertThat(refusalOf(() -> retry(0))).isEqualTo(Code.BACKPRESSURE);
    assertThat(refusalOf(() -> retry(600_000))).isEqualTo(Code.BACKPRESSURE);
    assertThat(refusalOf(() -> claims.add(retry(3_600_000)))).isNull();
    claims.forEach(Claim::close);
    assertThat(admission.heldBytes()).isZero();
  }

  private Claim retry(long waitedMillis) {
    Claim claim = admission.admit(client("flood"), BATCH, 0, MIB, waitedMillis);
    claim.growTo(1);
    claim.growTo(MIB);
    return claim;
  }

  @Test
  void aLoneSenderMayUseMostOfTheRoom() {
    assertThat(takeAll("alone").size() * MIB).isGreaterThan(ROOM * 85 / 100);
  }

  @Test
  void aBatchThatUnpacksTo64MibFitsAQuietNode() {
    Claim claim = admission.admit(client("s"), BATCH, 16 * MIB);

    assertThat(refusalOf(() -> claim.growTo(64 * MIB))).isNull();
  }

  @Test
  void whatCouldNeverFitIsNotWorthSendingAgain() {
    assertThat(refusalOf(() -> admission.admit(client("s"), BATCH, 16 * MIB + 1)))
        .isEqualTo(Code.TOO_LARGE);
    assertThat(refusalOf(() -> admission.admit(client("s"), BATCH, 0).growTo(ROOM)))
        .isEqualTo(Code.TOO_LARGE);
  }

  @Test
  void aDeclaredLengthReservesNothing() {
    for (int i = 0; i < 100; i++) {
      admission.admit(client("slow"), BATCH, 16 * MIB);
    }
    assertThat(admission.heldBytes()).isZero();
  }

  @Test
  void aFloodIsRefusedByItsHeadAndLeavesRoomForOthers() {
    takeAll("flood");

    assertThat(refusalOf(() -> admission.admit(client("flood"), BATCH, MIB)))
        .isEqualTo(Code.BACKPRESSURE);
    assertThat(takeAll("other").size()).isGreaterThanOrEqualTo(6);
  }

  @Test
  void aLateFloodComesToHoldAsMuchAsAnEarlyOne() {
    List<Claim> early = takeAll("early");
    List<Claim> late = takeAll("late");
    for (int round = 0; round < 200; round++) {
      early.removeFirst().close();
      late.removeFirst().close();
      early.addAll(takeAll("early"));
      late.addAll(takeAll("late"));
    }
    assertThat(late.size()).isBetween(early.size() * 3 / 4, early.size() * 4 / 3);
  }

  @Test
  void questionsHaveACapAndCostlyOnesALowerOne() {
    Claim first = admission.admit(client("a"), COSTLY, 0);
    first.start();
    admission.admit(client("a"), COSTLY, 0).start();
    assertThat(refusalOf(admission.admit(client("a"), COSTLY, 0)::start))
        .isEqualTo(Code.BACKPRESSURE);
    admission.admit(client("a"), LIGHT, 0).start();
    assertThat(refusalOf(admission.admit(client("a"), LIGHT, 0)::start))
        .isEqualTo(Code.BACKPRESSURE);
    assertThat(refusalOf(admission.admit(client("a"), BATCH, 0)::start)).isNull();

    first.close();
    first.close();
    assertThat(refusalOf(admission.admit(client("a"), COSTLY, 0)::start)).isNull();
    assertThat(refusalOf(admission.admit(client("a"), LIGHT, 0)::start))
        .isEqualTo(Code.BACKPRESSURE);
  }

  @Property(tries = 100)
  void noOrderOfEventsOverdrawsOrLeaksTheRoom(@ForAll long seed) {
    Random random = new Random(seed);
    List<Claim> claims = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      claims.add(admission.admit(client("s" + random.nextInt(5)), BATCH, 0));
      Claim claim = claims.get(random.nextInt(claims.size()));
      long bytes = random.nextLong(1L << random.nextInt(1, 27));
      switch (random.nextInt(5)) {
        case 0 -> claim.close();
        case 1 -> claim.shrinkTo(bytes);
        default -> refusalOf(() -> claim.growTo(bytes));
      }
      assertThat(admission.heldBytes()).isBetween(0L, ROOM);
    }
    claims.forEach(Claim::close);
    assertThat(admission.heldBytes()).isZero();
  }

  /** Claims a MiB at a time until refused. */
  private List<Claim> takeAll(String sender) {
    List<Claim> claims = new ArrayList<>();
    while (true) {
      Claim claim = admission.admit(client(sender), BATCH, 0);
      if (refusalOf(() -> claim.growTo(MIB)) != null) {
        return claims;
      }
      claims.add(claim);
    }
  }

  static Code refusalOf(Runnable attempt) {
    try {
      attempt.run();
      return null;
    } catch (Refusal refusal) {
      return refusal.code();
    }
  }

  private static ClientKey client(String name) {
    return new ClientKey("sensors", name);
  }
}
