package io.ringstream.ingest.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Code;
import io.ringstream.ingest.format.field.AccountNames;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each of these bodies once held the parser for many minutes. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SlowInputTest {
  @ParameterizedTest
  @ValueSource(strings = {"Σ", "İ"})
  void aLongUserNameIsRefusedAtOnce(String letter) {
    String record =
        "{'_path':'ntlm','ts':1,'id.orig_h':'10.0.0.1','success':true,'username':'%s'}"
            .formatted(letter.repeat(500_000));

    assertThat(Bodies.refusal(Bodies.as(BodyFormat.ZEEK), Bodies.json(record)).code())
        .isEqualTo(Code.INVALID_LINK);
  }

  @Test
  void aLongNameIsStillFoldedAsAShortOneIs() {
    String user = "ΟΔΥΣΣΕΑΣ İ ΝΙΚΟΣ.Π ".repeat(10);

    assertThat(AccountNames.of(user, "")).isEqualTo("account:" + user.toLowerCase(Locale.ROOT));
  }

  @Test
  void wideRowsThatLookLikeHeadersAreRefusedAtOnce() {
    String body = "src,dst\n" + ("src" + ",".repeat(1023) + "\n").repeat(49_000);

    assertThat(Bodies.refusal(Bodies.as(BodyFormat.CSV), body).code()).isEqualTo(Code.INVALID_LINK);
  }
}
