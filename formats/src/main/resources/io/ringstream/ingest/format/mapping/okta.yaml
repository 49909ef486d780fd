# Okta's System Log, from its API or from a log stream to EventBridge.
prefixes: [detail]
require: has(r.eventType)
time: r.published
rules:
  - when: >-
      r.actor.type in ["User", ""] && (
        r.eventType in ["user.session.start", "user.authentication.sso", "user.authentication.verify"]
        || r.eventType.startsWith("user.authentication.auth"))
    failed: '!(r.outcome.result in ["SUCCESS", "ALLOW"])'
    skip: no_address
    links:
      - src: account(r.actor.alternateId)
        dst: address(r.client.ipAddress)
        kind: '"logon"'
