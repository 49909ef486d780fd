# The Common Event Format, with or without syslog's head. CEF leaves the words for actions
# and outcomes to each vendor: copy this mapping if yours has others.
input: cef
let:
  action: first(r.act, r.FTNTFGTaction, r.FortinetFortiGateaction).lowerAscii()
  # The first letters of words such as blocked, block-url, deny, dropped and reset-both.
  blocked: >-
    first(action, r.name.lowerAscii()).substring(0, 4) in ["bloc", "deny", "deni", "drop", "reje", "rese", "prev", "refu", "quar"]
    || action.startsWith("discard")
  title: r.name.lowerAscii() + " " + action
  outcome: first(r.outcome, r.categoryOutcome, title).lowerAscii()
  # The server's name is often a reverse lookup, so an address comes first.
  source: first(address(r.src), address(r.c6a2), host(r.shost))
  destination: first(address(r.dst), address(r.c6a3), host(r.dhost))
  site: 'r.request.contains("://") ? server(r.request) : ""'
time: '[r.start, r.rt, r.end, first(r.FTNTFGTeventtime, r.FortinetFortiGateeventtime).substring(0, 10), r.syslogTime]'
sensor: first(r.dvchost, r.dvc, r.deviceExternalId)
rules:
  - when: >-
      title.contains("login") || title.contains("logon") || title.contains("log in") || title.contains("log on")
      || title.contains("logged on") || title.contains("logged in") || title.contains("authentication")
    failed: '!outcome.contains("succe") || outcome.contains("unsucce") || blocked'
    skip: no_account
    links:
      - src: first(account(r.duser, r.dntdom), account(r.suser, r.sntdom))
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
