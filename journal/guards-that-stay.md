# Three limits of the guards that stay

Each was read against one question: does it let somebody in, or leak something, under the default settings? None was changed.

| Limit | Why it stays |
|---|---|
| A new sensor token has no limits. | It cannot read or delete, and each link records the token that sent it, so one cut removes all that it did. Only the operator knows a site's sensors, tags and rate. A default for them would refuse real links, which shippers then drop. |
| Names outlive a purge in predicates, watches, alerts, assets and the audit log. | Users put them there, or asked for those alerts, and only roles that could read the links can read them. The audit log must not be edited. A cut can select links without naming them. |
| A session outlasts the closing of its account at the provider. | **This one does let a person stay in,** until the session ends or an admin shuts them out. To notice it, the cluster would have to store the provider's refresh tokens, or accept its logout calls. Neither was tried. |
