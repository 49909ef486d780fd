package io.ringstream.admin.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.metadata.StoredHold;
import io.ringstream.predicate.compile.PredicateCompiler;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class UpgradedHoldTest {
  @Test
  void aHoldWithTwoMeaningsCannotBeRestoredWithOne() {
    var plain = new StoredHold("src == 'a'", 1, "ann", 0, List.of());
    StoredHold wider = plain.alsoKeeping(PredicateCompiler.compile("src == 'b'", Instant.EPOCH));

    assertThat(BackupRestoreService.predicateOf(plain)).isEqualTo(plain.keep());
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(
            () -> PredicateCompiler.compile(BackupRestoreService.predicateOf(wider), Instant.EPOCH))
        .matches(refusal -> refusal.code() == Code.INVALID_PREDICATE);
  }
}
