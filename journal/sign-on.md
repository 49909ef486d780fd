# A sign-in becomes a session that the controller commits

- **Decision:** A node checks the provider's ID token once. The controller then commits the hash of a secret that the client made, and every node treats it as a token.
- **Stands:** Yes.
- **Evidence:** Reasoned; only the chosen design was built and timed.
- **To repeat:** Run `SignOnIT`, as CONTRIBUTING.md shows for one test on real processes. The timings came from a script that is not kept.

## The problem

Analysts pasted tokens that never expired, and the audit log named tokens instead of people. Sign-on had to work behind a balancer without
sticky sessions and through a node's loss. An admin had to be able to end it at once, and a provider that is down could not be allowed to touch ingest.

## The roofline

A request needs one SHA-256 and one look-up, as with a token. A sign-in needs one request to the provider and one commit, which is a few milliseconds on loopback.
It happens twice a day for each person, so simplicity counts for more than speed there.

## The options

| Option | Each request costs | Why not |
|---|---|---|
| The provider's JWT as the bearer token | A signature check, or a cache of them | Such tokens last minutes, so each of three clients would need refresh logic, and a provider's outage would soon lock everybody out |
| A cookie that the cluster signs | One HMAC | Signing out and shutting out need a committed list anyway, nobody can list who is signed in, and cookies bring CSRF |
| **A committed session** | One SHA-256 | Chosen. Revocation, the lease of a node that is cut off and the check at commit all existed for tokens |

An attempt's state, nonce and PKCE verifier are hashes of the client's new secret. So nothing is stored before the provider has vouched for somebody, any node
can finish, and a repeat finds its session without spending the code again. The two open routes take no body.

The command line uses a loopback redirect, and `--paste` for SSH. The device flow would be smoother there, but it is a second flow, and many providers have it switched off.

The settings are in the metadata, since a file on each node would let nodes disagree about roles. So the client secret is on members' disks, like a webhook's key.
It has a field of its own outside the record that replies, the audit log and clients use.

## Numbers

Three cold nodes and `oidc-provider` over TLS ran on loopback, on 18 cores of a machine whose load average was above 100. These are medians in milliseconds, from one run.

| Case | Start | Finish | `GET /v1/whoami` on a new connection |
|---|---|---|---|
| Sessions 31 to 60 | 56 | 127 | 2.9, while the JIT compiler warmed up |
| Ten people with 10,001 groups each | 53 | 129 | 1.0 |
| The last 30 of nearly 1,000 sessions | 39 | 108 | 1.0 |

Neither size shows. A finish is far from the roofline: it makes a TLS connection and four requests, because nothing is cached. In return, a new key at the provider works at once.

## Wrong guesses

- A retry of the finish looked safe once it checked for its session first. But the first try may have spent the code and still be under way. Clients now ask again for some seconds after such a refusal.
- A session for each tab would have been closer to how tokens are kept. But each shared link would then open signed out, and the ninth would end the command line's session. So tabs share one.
- Signing out seemed complete when the session ended. But the provider remembers the browser, and waves the same person through again. The next sign-in now sends `prompt=login`.

## Next

Nodes are sent the whole metadata with each version, and that now includes the sessions. That was not measured on many nodes; sending changes would end the question.
Anybody can keep a node's eight sign-on threads busy. Caching the discovery document would spare the provider most of such a flood.
