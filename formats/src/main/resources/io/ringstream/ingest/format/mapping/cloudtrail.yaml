# AWS CloudTrail, as its files in S3, as single events, or from EventBridge.
records: [Records]
prefixes: [detail]
let:
  # A user's name alone is the same in many AWS accounts, unless an identity provider gave it.
  caller: >-
    account(first(r.userIdentity.arn,
      has(r.userIdentity.onBehalfOf.identityStoreArn) && has(r.userIdentity.onBehalfOf.userId)
        ? r.userIdentity.onBehalfOf.identityStoreArn + "/" + r.userIdentity.onBehalfOf.userId : "",
      r.userIdentity.type == "SAMLUser" && r.userIdentity.userName.contains("@") ? r.userIdentity.userName : ""))
  # A service's address would join all who use the service. The console passes its user's on.
  ofService: r.sourceIPAddress == "AWS Internal" || r.sourceIPAddress.contains("aws") || r.sourceIPAddress.contains("amazon")
  client: '!ofService && r.userIdentity.invokedBy in ["", "signin.amazonaws.com", "AWS Internal"] ? address(r.sourceIPAddress) : ""'
  signIn: r.eventName == "ConsoleLogin"
  assumesRole: r.eventName.startsWith("AssumeRole")
require: has(r.eventName)
time: first(r.eventTime, r["@timestamp"])
rules:
  - when: signIn || assumesRole
    failed: has(r.errorCode) || signIn && r.responseElements.ConsoleLogin != "Success"
    skip: no_address
    links:
      - src: first(caller, account(r.responseElements.assumedRoleUser.arn))
        dst: client
        kind: '"logon"'
      - src: caller
        dst: account(r.responseElements.assumedRoleUser.arn)
        kind: '"assume-role"'

  # The other steps of a sign-in, such as CheckMfa, come before the password is checked.
  - when: r.eventSource != "signin.amazonaws.com"
    blocked: has(r.errorCode) && r.errorCode.matches("Denied|Unauthorized|NotAuthorized|Forbidden|AllAccessDisabled")
    failed: has(r.errorCode) && r.errorCode.matches("AuthFailure|ExpiredToken|InvalidClientToken|^InvalidToken$|UnrecognizedClient|InvalidAccessKey|Signature")
    skip: no_address
    links:
      - src: caller
        dst: client
        kind: '"api-call"'
