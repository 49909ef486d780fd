# Tokens and the audit log

- **Decision:** every node has the hashes of all tokens, and trusts them under a lease of 10 s.
- **Stands:** yes. The audit log has since [moved to disk](order-history.md).
- **Evidence:** reasoned.
- **Repeat it:** `AccessIT` and `AuthenticatorTest`.

**The problem.** Every request needs a check that costs next to nothing, yet a new token must work at
once on any node, and a revoked one must stop even on a node that is cut off.

**Chosen.** Hashes live in the plan, which every node has. A known secret costs one SHA-256. For an
unknown one the node reads control's plan version, waits for that plan, and only then says 401. Known
secrets are trusted under a lease of 10 s, which heartbeats renew.

**Considered, and not built.** These were only reasoned about, so they have neither numbers nor
commits.

- *Make creation and revocation wait until every node has confirmed, or its lease has run out.* The
  lease would have to be shorter than the 5 s in which a node must reply, and so hardly longer than
  an election.
- *Signed tokens.* They need no lookup, but revoking one needs a list all the same.
- *Let the server make the secret.* A reply that is lost would leave a token that nobody can use.
  With the caller's hash, the request is safe to repeat and no secret is ever in a reply.

**Fair shares** apply the gateway's dynamic threshold twice: among tokens, and then within each. The
first factors tried (8 for a lone client, 24 for a lone token) left a lone sender 70 of 83 MiB, and
failed the test that it gets 85%. They were never committed: the token's factor has been 64 since
`9259ead`. That leaves a second token too little to be noticed by what it holds, so a token that is
refused is remembered, and nobody counts as alone until the node is idle again.

**The audit log** is worked out by comparing each plan with the next (`8061d31`). Calls to "record
this" were the other option, and were not built; they can be forgotten, and a retried request would
be recorded twice. Only backups and 403s, which change nothing, are recorded by a call. New entries live in control's state
beside the plan, and then move to [every node's history](order-history.md).

**Fuzzing.** The targets tamper with sound bytes and, for frames and segments, mend the checksums, as
noise never gets past one. Three of seven readers failed on a fixed sample of 3,000 inputs, before
Jazzer was even started: bundles, chunks and segments believed lengths and indexes without checking
(`8061d31`). They now check them (`f9a57fe`).
