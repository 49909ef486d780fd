# Microsoft Entra ID's sign-ins, from Azure Monitor, Microsoft Graph or Log Analytics.
records: [records, value]
prefixes: [properties]
let:
  category: first(r.category, r.Category)
  created: first(r.createdDateTime, r.CreatedDateTime, r.time, r.TimeGenerated)
require: created != ""
time: created
rules:
  - when: category.contains("SignIn") || category == ""
    failed: first(r.status.errorCode, r.resultType, r.ResultType) != "0"
    skip: no_address
    links:
      # Two applications may have the same name, so a service principal goes by its id.
      - src: account(first(r.userPrincipalName, r.UserPrincipalName, r.servicePrincipalId, r.ServicePrincipalId))
        dst: address(first(r.ipAddress, r.IPAddress, r.callerIpAddress))
        kind: '"logon"'
