package io.ringstream.ingest.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Different things that the log formats give one name. */
class LookAlikeEntitiesTest {
  @Test
  @ExpectedToFail("Accounts whose realms share their first label become one entity")
  void accountsOfTwoRealmsAreTwo() {
    String logon =
        "{'_path':'kerberos','ts':1,'id.orig_h':'10.0.0.1','success':true,'client':'ann/%s'}";

    assertThat(pairs(logon.formatted("CORP.ONE.EXAMPLE")))
        .isNotEqualTo(pairs(logon.formatted("CORP.TWO.EXAMPLE")));
  }

  @Test
  @ExpectedToFail("Equal private addresses at different sites become one entity")
  void privateAddressesOfTwoSitesAreTwo() {
    String question =
        "{'_path':'dns','ts':1,'id.orig_h':'10.0.0.1','query':'a.example','_system_name':'%s'}";

    assertThat(pairs(question.formatted("oslo"))).isNotEqualTo(pairs(question.formatted("lima")));
  }

  @Test
  void logonsFromTheUnspecifiedAddressJoinNoAccounts() {
    String logon = "{'_path':'ntlm','ts':1,'id.orig_h':'%s','success':true,'username':'ann'}";

    assertThat(pairs(logon.formatted("0.0.0.0") + logon.formatted("::"))).isEmpty();
  }

  private static List<String> pairs(String record) {
    return Bodies.pairs(Bodies.read(Bodies.as(BodyFormat.ZEEK), Bodies.json(record)));
  }
}
