package io.ringstream.ingest.format.field;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.net.InetAddresses;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntityNameNormalizerTest {
  @Test
  void theQuickCheckOfIpv4AgreesWithTheParser() {
    List<String> octets = List.of("", "0", "01", "10", "255", "256", "4294967297");
    for (int count = 3; count <= 5; count++) {
      for (List<String> parts : Lists.cartesianProduct(Collections.nCopies(count, octets))) {
        String text = String.join(".", parts);
        assertThat(EntityNameNormalizer.isCanonicalIpv4(text))
            .as(text)
            .isEqualTo(InetAddresses.isInetAddress(text));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "10.1.2.3, host:10.1.2.3",
    "2001:0DB8:0000:0000:0001:0000:0000:0001, host:2001:db8::1:0:0:1",
    "2001:db8::1:1:1:1:1, host:2001:db8:0:1:1:1:1:1",
    "fe80::1%nowhere0, host:fe80::1",
    "::ffff:10.1.2.3, host:10.1.2.3",
    "010.1.2.3,",
    "10.1.2,",
    "localhost,"
  })
  void anAddressHasOneSpelling(String address, String entity) {
    assertThat(EntityNameNormalizer.host(address)).isEqualTo(entity);
  }

  @ParameterizedTest
  @CsvSource({
    "WWW.Example.COM., domain:www.example.com",
    "example.com:8080, domain:example.com",
    "10.1.2.3:8080, host:10.1.2.3",
    "[2001:DB8::0:1]:443, host:2001:db8::1",
    "2001:db8::1, host:2001:db8::1",
    "\u212aey.example, domain:\u212aey.example",
    ".,"
  })
  void aServerIsADomainOrAHost(String authority, String entity) {
    assertThat(EntityNameNormalizer.server(authority)).isEqualTo(entity);
  }

  @ParameterizedTest
  @CsvSource({
    "ann/CORP.LOCAL, '', account:ann@corp.local",
    "ann/CORP, '', account:ann@corp",
    "Ann@corp.local., ELSEWHERE, account:ann@corp.local",
    "ann@mail.example/CORP.LOCAL, '', account:ann@mail.example",
    "CORP\\ANN, '', account:ann@corp",
    "CORP\\ann, corp.local, account:ann@corp.local",
    ".\\ann, '', account:ann",
    "ann, Corp, account:ann@corp",
    "ann, -, account:ann",
    "host/pc.corp.local@CORP.LOCAL, '', account:host/pc.corp.local@corp.local",
    "HTTP/web.a.corp.local, CORP.LOCAL, account:http/web.a.corp.local@corp.local",
    "HTTP/corp.example, CORP.LOCAL, account:http/corp.example@corp.local",
    "ann/admin, CORP, account:ann/admin@corp",
    "ann/CORP.LOCAL, corp, account:ann@corp.local",
    "ann/corp, CORP.LOCAL, account:ann@corp.local",
    "arn:aws:iam::7:user/Ann.Lee, '', account:arn:aws:iam::7:user/ann.lee",
    "/CORP, '',",
    "-, CORP,"
  })
  void anAccountHasOneSpelling(String user, String realm, String entity) {
    assertThat(AccountNames.of(user, realm)).isEqualTo(entity);
  }
}
