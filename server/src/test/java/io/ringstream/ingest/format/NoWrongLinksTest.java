package io.ringstream.ingest.format;

import static io.ringstream.ingest.format.Bodies.as;
import static io.ringstream.ingest.format.Bodies.json;
import static io.ringstream.ingest.format.Bodies.links;
import static io.ringstream.ingest.format.Bodies.pairs;
import static io.ringstream.ingest.format.Bodies.read;
import static io.ringstream.ingest.format.Bodies.refusal;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.google.common.primitives.Bytes;
import io.ringstream.api.Link;
import org.junit.jupiter.api.Test;

/** Inputs that once gave links with names or times that nobody wrote, or lost some in silence. */
class NoWrongLinksTest {

  @Test
  void dashIsNoNameAndHidesNoOther() {
    String event =
        "{'class_uid':4002,'time':1,'src_endpoint':{'ip':'10.0.0.1'},"
            + "'http_request':{'url':{'hostname':'-'}},'dst_endpoint':{'hostname':'%s'}}";
    String events = json(event.formatted("site.example") + event.formatted("-:80"));
    assertThat(pairs(read(as(BodyFormat.OCSF), events)))
        .containsExactly("host:10.0.0.1 domain:site.example");
  }

  @Test
  void ecsReplyKeepsItsClientAndItsServersPort() {
    String reply =
        "{'@timestamp':1,'client.ip':'10.0.0.1','source':{'ip':'10.0.0.53','port':53},"
            + "'destination':{'ip':'10.0.0.1','port':50000},%s}";
    String question = reply.formatted("'server.ip':'10.0.0.53','dns.question.name':'a.example'");
    ParsedBody body =
        read(as(BodyFormat.ECS), json(question + reply.formatted("'network.transport':'tcp'")));
    assertThat(pairs(body))
        .containsExactly("host:10.0.0.1 domain:a.example", "host:10.0.0.1 host:10.0.0.53");
    assertThat(links(body)).extracting(Link::kind).containsExactly("dns", "tcp/53");
  }

  @Test
  void paddingHidesNoAnswer() {
    String record = "{'ts':1,'id.orig_h':'10.0.0.1','query':'a.example','answers':[%s'192.0.2.9']}";
    ParseOptions reading = as(BodyFormat.ZEEK, "name-to-address");
    assertThat(pairs(read(reading, json(record.formatted("'TXT',".repeat(6_000))))))
        .contains("domain:a.example host:192.0.2.9");
    assertThat(refusal(reading, json(record.formatted("'TXT',".repeat(20_000)))))
        .hasMessageContaining("a field may have 16384 values");
  }

  @Test
  void zstdMayBeginWithASkippableFrame() {
    byte[] skippable = {0x50, 0x2a, 0x4d, 0x18, 1, 0, 0, 0, 7};
    byte[] body = Bytes.concat(skippable, Zstd.compress("src,dst\na,b\n".getBytes(UTF_8)));
    assertThat(pairs(read(as(BodyFormat.CSV), body))).containsExactly("a b");
  }
}
