package io.ringstream.ingest.format;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class PasswordInNameTest {
  @Test
  @ExpectedToFail("A password that was typed into the user name of a logon becomes an entity")
  void aPasswordIsNotSaved() {
    String record =
        "{'_path':'ntlm','ts':1,'id.orig_h':'10.0.0.1','success':true,'username':'ann hunter2'}";

    assertThat(Bodies.pairs(Bodies.read(Bodies.as(BodyFormat.ZEEK), Bodies.json(record))))
        .noneMatch(pair -> pair.contains("hunter2"));
  }
}
