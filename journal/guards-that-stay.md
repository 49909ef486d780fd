# Limits of the guards that stay

Each was read against one question: does it let somebody in, or leak something, under the default settings? These are arguments, and no fix was built for them. The named tests are expected to fail.

| Limit | Why it stays | Test |
|---|---|---|
| A new sensor token has no limits. | It cannot read or delete, and each link records the token that sent it, so one cut removes all that it did. Only the operator knows a site's sensors, tags and rate. A default for them would refuse real links, which shippers then drop. | `SensorTokensIT` |
| Names outlive a purge in predicates, watches, alerts, assets and the audit log. | Users put them there, or asked for those alerts, and only roles that could read the links can read them. The audit log promises each cut's whole predicate and is never edited, so it cannot also forget a name in it. A cut can select links without naming them. | `SensorTokensIT` |
| [A session is checked](bugs/session-outlasts-its-account.md) only if the provider has refresh tokens or UserInfo. | Without either, OpenID Connect gives a client no request about an account but a new sign-in. | `SignInTest` |
| A change of groups counts only from the next sign-in. | A check could read them wherever a refresh or UserInfo gives them. That was not tried. **The person keeps the role** until the session ends, or an admin shuts them out. | `SignInTest` |
| At a strict provider, `--scope offline_access` gives no refresh token, so a session ends with its access token. | `oidc-provider` drops that scope without `prompt=consent`. But with that prompt, Entra ID is [reported](https://github.com/MicrosoftDocs/entra-docs/issues/652) to demand an admin's approval at every sign-in, which is worse. A setting at the strict provider helps. | `SignInTest` |
| A session ends if the reply that replaces its refresh token is lost. | The spent token then gets `invalid_grant`, as a closed account's does. Going on would leave the session unchecked, so the person signs in again. | `SignInTest` |
| A member's key can speak for another member. | That gives it nothing more. Every member may read all links and may become the controller, and Raft does not survive a member that lies. | `PeerTrustTest` |
| A certificate that left before the finalize is not revoked. | Version 0.3.0 recorded no certificate, so it looks like one that `init --add` or `--renew` has made and that nobody has installed yet. Refusing all unknown older ones would stop those nodes. **It does let its holder in,** until it expires or the authority is changed. | `NodeCertificatesTest` |
| A restore revives a token whose revocation never reached the store. | The store is then byte for byte the same as without the revocation. Making a revocation wait for the store would keep a stolen token alive. So by default no token comes back. | `AccessRestoreTest` |
| Backups are neither signed nor encrypted. | That needs a key which outlives the cluster and is not in the store. A restore has only the store, so no default can provide one. A planted token needs `--with-tokens`, and is named. Whoever reads a webhook's secret there has all links too. | `AccessRestoreTest` |
| A crash loses up to a minute of 403s. | The requests were refused, and a token's first is sent at once. A commit before each reply would let any token fill the audit log. A file of unsent sums on each node would narrow the gap, and was not tried. | `AuditServiceTest` |
