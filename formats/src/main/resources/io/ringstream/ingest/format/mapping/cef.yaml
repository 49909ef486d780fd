# The Common Event Format, with or without syslog's head. CEF leaves the words for actions
# and outcomes to each vendor: copy this mapping if yours has others.
input: cef
let:
  action: first(r.act, r.FTNTFGTaction, r.FortinetFortiGateaction).lowerAscii()
  # Names such as "Drop" and "Connection denied", but not "Dropbox upload".
  nameBlocks: >-
    r.name.matches("^([Bb]lock|[Dd]eny|[Dd]rop|[Rr]eject|[Rr]eset|[Pp]revent|[Rr]efused?|[Qq]uarantined?)[A-Z]|(?i)^(block|den[iy]|dropp?|reject|resett?|prevent|refus|quarantin)(e?[ds]?|ing|ion|all?)([^a-z]|$)|(^|[^a-z])(blocked|denied|dropped|rejected)")
    && !r.name.lowerAscii().contains("not blocked") && !r.name.startsWith("DropBox")
  # The first letters of actions such as blocked, block-url, deny, dropped and reset-both.
  blocked: >-
    action == "" ? nameBlocks
    : action.substring(0, 4) in ["bloc", "deny", "deni", "drop", "reje", "rese", "prev", "refu", "quar"] || action.startsWith("discard")
  title: r.name.lowerAscii() + " " + action
  outcome: first(r.outcome, r.categoryOutcome, title).lowerAscii()
  # The server's name is often a reverse lookup, so an address comes first.
  source: first(address(r.src), address(r.c6a2), host(r.shost))
  destination: first(address(r.dst), address(r.c6a3), host(r.dhost))
  user: first(account(r.duser, r.dntdom), account(r.suser, r.sntdom))
  # SRV01\ann is local at srv01.corp.example, but ACME\ann is not at the tenant acme.okta.com.
  # So a name counts only in Windows' own logs, or as that of the device that logs its address.
  isWindows: r.deviceVendor.lowerAscii().startsWith("microsoft")
  serverLabel: r.dhost.lowerAscii().split(".")[0]
  deviceLabel: r.dvchost.lowerAscii().split(".")[0]
  isOfServer: r.dhost.contains(".") && (user.endsWith("@" + serverLabel) || user.endsWith("@" + serverLabel.substring(0, 15)))
  isOfDevice: r.dvchost.contains(".") && (user.endsWith("@" + deviceLabel) || user.endsWith("@" + deviceLabel.substring(0, 15)))
  computer: >-
    isOfServer && isWindows ? host(r.dhost)
    : isOfDevice && (isWindows || has(r.dst) || has(r.c6a3)) ? host(r.dvchost)
    : isOfServer || isOfDevice ? ""
    : first(host(r.dhost), destination, host(r.dvchost), address(r.dvc))
  url: 'r.request.startsWith("\"") ? r.request.split("\"")[1] : r.request'
  urlStart: url.split("/")[0].lowerAscii()
  # A request may be a file's path, and index.php/login looks like a URL without its scheme.
  # So those forms count only in logs that are known to be of the web.
  isWeb: has(r.requestMethod) || r.app.lowerAscii() in ["http", "https"] || r.deviceVendor == "Fortinet"
  omitsScheme: r.deviceEventClassId.lowerAscii() == "url" || r.name == "url" || r.deviceVendor == "Incapsula"
  site: >-
    url == "" ? ""
    : urlStart == "" ? (isWeb && r.dhost.contains(".") ? server(r.dhost) : "")
    : urlStart in ["http:", "https:", "ws:", "wss:", "tcp:", "ssl:"] ? server("http://" + url.split("/")[2])
    : omitsScheme || isWeb && urlStart.startsWith("www.") || urlStart.contains(".") && urlStart == r.dhost.lowerAscii() ? server("http://" + urlStart)
    : server(urlStart + "/")
  ownTime: first(r.start, r.rt, r.end)
  zone: 'has(r.dtz) && r.dtz.matches("^[A-Z+-][^ ]{0,40}$") ? " " + r.dtz : ""'
  # The zone is for the times that end with their seconds.
  ownZone: 'zone != "" && ownTime.matches("[ T][0-9]{2}:[0-9]{2}:[0-9.]+$") ? zone : ""'
  receiptZone: 'zone != "" && r.rt.matches("[ T][0-9]{2}:[0-9]{2}:[0-9.]+$") ? zone : ""'
  headZone: 'zone != "" && r.syslogTime.matches("[ T][0-9]{2}:[0-9]{2}:[0-9.]+$") ? zone : ""'
time: '[ownTime + ownZone, r.rt + receiptZone, r.end, first(r.FTNTFGTeventtime, r.FortinetFortiGateeventtime).substring(0, 10), r.syslogTime + headZone]'
sensor: first(r.dvchost, r.dvc, r.deviceExternalId)
rules:
  - when: >-
      title.contains("login") || title.contains("logon") || title.contains("authentication")
      || title.contains("log") && title.matches("(^|[^a-z])log(ged)? (in|on)(to)?([^a-z]|$)")
    failed: '!outcome.contains("succe") || outcome.contains("unsucce") || outcome.contains("no") && outcome.matches("(^|[^a-z])not?[ _-]?succe") || blocked'
    skip: no_account
    links:
      - src: user
        dst: source
        kind: '"logon"'

  - when: site != ""
    blocked: blocked
    skip: no_address
    links:
      - src: source
        dst: site
        kind: '"http"'

  - blocked: blocked
    skip: no_address
    links:
      - src: source
        dst: destination
        kind: connection(r.proto, r.dpt)
