# Getting round a broken link

- **Decision:** if two live nodes cannot reach each other, a third relays each request.
- **Stands:** yes.
- **Evidence:** before and after; the rivals were reasoned.
- **Repeat it:** `BadNetworkIT` and `RequestRelayTest`.

## The problem

The independent check cut the link between two nodes, and left all others alone (`f418c88`). If one was control's
leader and the other led a shard, more and more batches got 503 for all 25 s of the fault, until almost all did. A
shard needs a watermark before it acknowledges, and each producer's batches go round all shards. If one was the head, the
other refused every question.

Nothing repaired it, because nothing was down. Raft and the ring each have a remedy for a broken link of their own, and
our test of a broken link cut one of those. We had looked where the light was.

## Options

| Option | Verdict |
|---|---|
| Write the limit down | Done at first. But a firewall rule or a bad route is an ordinary fault. |
| A shard's leader that cannot reach control hands its lead over | Not built. The node would still refuse questions, and still could not pass batches to a shard that control's leader leads. Each pair of roles would need a remedy of its own. |
| Control evicts a node that some other cannot reach | Not built. It gives up a whole node for one link, and someone must decide which of the two is to blame. |
| Tunnel the connection through a third node | Not built. It keeps requests in order, but needs flow control of its own. |
| **Pass each request through a third node** (`platform.rpc.RequestRelay`, `ea248e7`) | Chosen. It is 130 lines below `Rpc`, and no role knows of it. |

A detour is taken only once it is proved: the node has answered a knock through the third, and then has not answered a
direct one within half a second. Trying a detour on every failure would have been shorter, but a dead node's
refusal, which takes no time, would then wait for a third node that may be paused.

## Measured

| Links broken for 25 to 35 s, under load | `f418c88` | With detours, `0765c15` |
|---|---|---|
| Batches refused | More and more, to the end | Only in the first 4 s |
| Without a fresh answer, on the worst node | As long as the fault | 4.5 s |
| Longest wait of a small batch | Not recorded | 5.5 s, and 8.5 on a link that flapped |

The second column of figures is from 14 faults on eight nodes: silent and refused, both ways and one, two links at once, and
the third node dying. The two checks had different loads. Of those seconds, 2.5 pass before a silent connection is given up.
`BadNetworkIT` now breaks such a link. Without detours it waited two minutes in vain for a whole cluster.

## What it costs

- **Order.** Requests to one node can now overtake each other. Parcels had numbers already, and Ratis sends one call at a
  time. The simulation now holds requests up at random, by up to several seconds, and 3,000 seeds pass.
- **A fault is hidden.** So there is a warning in the log, a counter and an alert.
- **A node that is dead** is looked for once a second by each node that still calls it.

## What failed

**The first version sent everything round.** A third node that is paused holds a request for as long as it sleeps, and
then hands it to the living leader. So the creation of a token could arrive after its revocation. Review found that
before it was committed. Orders and other changes now go straight or not at all, and the client tries another node.
Since they have fencing tokens, they [are relayed again](bugs/node-behind-a-relay-refuses-every-change.md).

**That was not the whole of it.** We had thought that only a detour could make a request so late. The check then showed
a revoked token coming back twice without one: through a paused gateway, and from a connection that had been given up and
was delivered 8.7 s after the revocation. Revoked secrets are now remembered (`9ef42a2`), and a connection that is given up
is reset (`ad5d9be`). A mute or a policy can still come back through a paused gateway. Only a version in the client's
request could prevent that, and the interface has none.
