package io.ringstream.controller;

import io.ringstream.ingest.format.BodyFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Draws records of every log format about a few machines and users, and lists of assets.
 *
 * @param movesFreely machines may get other addresses, and a sensor may leave one site or realm for
 *     another without an admin saying so. A watch cannot tell either from a new entity.
 */
record RandomLogs(Random random, boolean movesFreely) {
  static final List<String> SITES = List.of("", "oslo", "rome");
  static final List<String> REALMS =
      List.of("corp.one.example", "corp.two.example", "mill.example");

  private static final List<String> ADDRESSES = List.of("10.0.0.5", "10.0.0.6", "192.168.1.7");
  private static final List<String> MACHINES =
      List.of("pc1.corp.one.example", "pc1.mill.example", "db1.corp.two.example");
  private static final Pattern BLANK = Pattern.compile("<(\\w+)>");
  private static final Map<String, List<String>> CHOICES =
      Map.of(
          "ip", ADDRESSES,
          "machine",
              List.of("pc1", "PC1.corp.one.example", "pc1.mill.example", "db1.corp.two.example"),
          "user", List.of("ann", "root", "PC1$", "DB1$"),
          "realm", List.of("CORP", "MILL", "CORP.ONE.EXAMPLE", "CORP.TWO.EXAMPLE", "MILL.EXAMPLE"),
          "mail", REALMS,
          "sid", List.of("S-1-5-21-1-2-3-1001", "S-1-5-21-7-8-9-1001"),
          "time", List.of("2026-01-01T00:00:00Z", "2026-03-01T00:00:00Z"));
  private static final List<Log> FORMS =
      List.of(
          new Log(
              BodyFormat.ZEEK,
              "{'ts':1767225600,'id.orig_h':'<ip>','id.resp_h':'203.0.113.9','id.resp_p':443,'proto':'tcp','conn_state':'SF'}"),
          new Log(
              BodyFormat.ZEEK,
              "{'ts':1767225600,'id.orig_h':'<ip>','id.resp_h':'<ip>','request_type':'AS','client':'<user>/<realm>','service':'krbtgt/X','success':true}"),
          new Log(
              BodyFormat.SURICATA,
              "{'timestamp':'<time>','event_type':'dns','src_ip':'<ip>','dest_ip':'10.9.9.9','dns':{'type':'request','queries':[{'rrname':'<machine>'}]}}"),
          new Log(
              BodyFormat.OCSF,
              "{'time':1767225600000,'class_uid':3002,'activity_id':1,'status_id':1,'src_endpoint':{'ip':'<ip>'},'user':{'name':'<user>','domain':'<realm>'}}"),
          new Log(
              BodyFormat.ECS,
              "{'@timestamp':'<time>','event':{'category':['authentication'],'outcome':'success'},'source':{'ip':'203.0.113.9'},'destination':{'ip':'<ip>'},'user':{'name':'<user>'}}"),
          new Log(
              BodyFormat.WINDOWS,
              "{'@timestamp':'<time>','EventID':4624,'LogonType':2,'Computer':'<machine>','TargetUserName':'<user>','TargetDomainName':'<realm>','TargetUserSid':'<sid>'}"),
          new Log(
              BodyFormat.OKTA,
              "{'eventType':'user.session.start','published':'<time>','actor':{'type':'User','alternateId':'ann@<mail>'},'client':{'ipAddress':'<ip>'},'outcome':{'result':'SUCCESS'}}"),
          new Log(
              BodyFormat.ENTRA,
              "{'createdDateTime':'<time>','userPrincipalName':'ann@<mail>','ipAddress':'<ip>','status':{'errorCode':0}}"),
          new Log(
              BodyFormat.CLOUDTRAIL,
              "{'eventTime':'<time>','eventSource':'sts.amazonaws.com','eventName':'AssumeRole','sourceIPAddress':'<ip>','userIdentity':{'arn':'arn:aws:iam::1:user/ann'},'responseElements':{'assumedRoleUser':{'arn':'arn:aws:sts::1:assumed-role/ops/ann'}}}"),
          new Log(
              BodyFormat.VPCFLOW,
              "version account-id interface-id srcaddr dstaddr srcport dstport protocol packets bytes start end action log-status\n2 1 eni-1 <ip> 203.0.113.9 50000 22 6 2 152 1767225600 1767225660 ACCEPT OK"),
          new Log(
              BodyFormat.CEF,
              "CEF:0|Mill|Wall|1|1|Traffic|3|src=<ip> dst=203.0.113.9 dpt=22 proto=TCP act=allow rt=1767225600000"),
          new Log(BodyFormat.CSV, "src_user,dst_host,time\n<realm>\\<user>,<machine>,<time>"),
          new Log(BodyFormat.CSV, "src_ip,dst_ip,time\n<ip>,203.0.113.9,<time>"));

  record Log(BodyFormat format, String body) {}

  /** One record of each form. */
  List<Log> logs() {
    return FORMS.stream().map(form -> new Log(form.format(), filled(form.body()))).toList();
  }

  /** Some of the machines, each at another address, which it may have for a time or at a site. */
  String assets() {
    var csv = new StringBuilder("name,address,site,until\n");
    int sure = random.nextInt(MACHINES.size());
    int shift = movesFreely ? random.nextInt(ADDRESSES.size()) : 0;
    for (int i = 0; i < MACHINES.size(); i++) {
      if (i == sure || random.nextBoolean()) {
        String address = ADDRESSES.get((i + shift) % ADDRESSES.size());
        String site = movesFreely ? oneOf(SITES) : List.of("", "", "oslo").get(i);
        String until = movesFreely ? oneOf(List.of("", "", "2026-02-01")) : "";
        csv.append(String.join(",", MACHINES.get(i), address, site, until)).append('\n');
      }
    }
    return csv.toString();
  }

  <T> T oneOf(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }

  private String filled(String form) {
    return BLANK
            .matcher(form)
            .replaceAll(it -> Matcher.quoteReplacement(oneOf(CHOICES.get(it.group(1)))))
            .replace('\'', '"')
        + "\n";
  }
}
