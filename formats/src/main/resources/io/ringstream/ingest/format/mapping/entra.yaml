# Microsoft Entra ID's sign-ins, from Azure Monitor, Microsoft Graph or Log Analytics.
records: [records, value]
prefixes: [properties]
let:
  category: first(r.category, r.Category)
  created: >-
    first(r.createdDateTime, r.CreatedDateTime, r.time, r.TimeGenerated,
          first(r.userPrincipalName, r.UserPrincipalName) == "" ? "" : r["@timestamp"])
require: created != ""
time: created
rules:
  - when: category.contains("SignIn") || category == ""
    failed: first(r.status.errorCode, r.Status.errorCode, r.Status.ErrorCode, r.resultType, r.ResultType) != "0"
    skip: no_address
    links:
      # Two applications may have the same name, so a service principal goes by its id.
      # A user's sign-in has that id too, which must not stand in for a missing name.
      - src: >-
          has(r.userPrincipalName) || has(r.UserPrincipalName) ? account(first(r.userPrincipalName, r.UserPrincipalName))
          : first(account(first(r.userId, r.UserId)), account(first(r.servicePrincipalId, r.ServicePrincipalId)))
        dst: address(first(r.ipAddress, r.IPAddress, r.callerIpAddress, r.IpAddress))
        kind: '"logon"'
