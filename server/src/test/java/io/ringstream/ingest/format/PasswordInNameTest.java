package io.ringstream.ingest.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.KnownBug;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class PasswordInNameTest {
  @Test
  void whatFollowsAColonInAnNtlmNameIsNotSaved() {
    String zeek =
        "{'_path':'ntlm','ts':1,'id.orig_h':'10.0.0.1','success':true,'username':'ann:p@ss/1','domainname':'CORP'}";
    String suricata =
        "{'event_type':'smb','timestamp':'2026-01-01T00:00:00Z','src_ip':'10.0.0.1','smb':{'status':'STATUS_SUCCESS','ntlmssp':{'user':'ann:p@ss/1','domain':'CORP'}}}";

    assertThat(Bodies.pairs(Bodies.read(Bodies.as(BodyFormat.ZEEK), Bodies.json(zeek))))
        .containsExactly("account:ann@corp host:10.0.0.1");
    assertThat(Bodies.pairs(Bodies.read(Bodies.as(BodyFormat.SURICATA), Bodies.json(suricata))))
        .containsExactly("account:ann@corp host:10.0.0.1");
  }

  @Test
  void ntlmNamesEndAtAColonInEcsAndOcsfTooAndOthersDoNot() {
    String ecs =
        "{'@timestamp':1,'event.category':'authentication','event.outcome':'success','source.ip':'10.0.0.1','user.name':'a:b','network.protocol':'%s'}";
    String ocsf =
        "{'class_uid':3002,'activity_id':1,'status_id':1,'time':1,'src_endpoint.ip':'10.0.0.1','user.name':'a:b','auth_protocol_id':%d}";
    String[] expected = {"account:a host:10.0.0.1", "account:a:b host:10.0.0.1"};

    String both = Bodies.json(ecs.formatted("ntlm") + ecs.formatted("http"));
    assertThat(Bodies.pairs(Bodies.read(Bodies.as(BodyFormat.ECS), both)))
        .containsExactly(expected);
    both = Bodies.json(ocsf.formatted(1) + ocsf.formatted(4));
    assertThat(Bodies.pairs(Bodies.read(Bodies.as(BodyFormat.OCSF), both)))
        .containsExactly(expected);
  }

  /** A stated limit: the record of a user called Autumn2031 would be the same. */
  @Test
  void aPasswordTypedAsTheNameIsAnAccountOnlyIfTheLogonSucceeded() {
    String record =
        "{'_path':'ntlm','ts':1,'id.orig_h':'10.0.0.%d','success':%b,'username':'Autumn2031'}";
    String log = Bodies.json(record.formatted(1, true) + record.formatted(2, false));

    assertThat(Bodies.pairs(Bodies.read(Bodies.as(BodyFormat.ZEEK), log)))
        .containsExactly("account:autumn2031 host:10.0.0.1");
  }

  @Test
  @ExpectedToFail(
      value = "A password that is typed as a guest's name becomes an account",
      withExceptions = KnownBug.class)
  void aPasswordThatIsTheWholeNameIsNotSaved() {
    String zeek =
        "{'_path':'ntlm','ts':1,'id.orig_h':'10.0.0.1','success':true,'username':'Autumn2031'}";

    KnownBug.showsIn(
        () ->
            assertThat(Bodies.pairs(Bodies.read(Bodies.as(BodyFormat.ZEEK), Bodies.json(zeek))))
                .noneMatch(it -> it.contains("autumn2031")));
  }
}
