# Refusing slowly

- **Decision:** a node delays its refusals, so that retries cannot take its core, and raises the gateway's priority while many clients wait.
- **Stands:** yes. [The design for overload](overload.md) extends it.
- **Evidence:** rivals measured, on separate machines.
- **Repeat it:** the client of those runs was not kept. `EventLoopPriorityBoostTest` checks the priority.

## The problem

After power had failed on eight slow one-core machines, thousands of replies took longer than the promised five seconds, and there was no fresh answer for a minute
or more. [Letting the gateway go first](tls.md#a-node-that-has-just-started) for 30 s had traded some of the one for more of the other.

Each run here has eight such machines with TLS and the independent check's client: 2,100 producers, 300 batches a second. They try again after 0.3 to 1.2 s, a third of the
time on another node, with a full handshake. All nodes are killed 50 s after the load begins, and started 6 s later. Late replies are counted over 130 or 140 s, the first cold start included.
Four sets of machines ran side by side and swapped options. Their speeds differed twofold and drifted, so only large differences mean anything.

## First, the compiler

Times by thread showed the two JIT compilers taking a quarter to a third of what a starting node got, and then the gateway's loop taking over half.

| Option | Late replies | Without a fresh answer, s |
|---|---|---|
| As it was (`f23b97e`) | 6,686; 4,345; 2,896; 3,433 | 97, 61, 66, 71 |
| No precedence | 2,469; 5,490; 3,983 | 26, 35, 39 |
| The quick compiler alone | 12; 94; 2,306 | 38, 45, 62 |
| The same, and no precedence | 2,497; 1,965 | 33, 29 |
| Profile only when the optimising compiler is idle | 4,619; 3,890 | 67, 66 |
| The same, with that compiler last in line | 1,908; 5,210 | 75, 77 |
| The same, and no precedence | 2,763; 3,717 | 41, 54 |
| That compiler nearly last, and precedence for good | 1,006; 2,194; 1,161 | 47, 63, 73 |

Only doing without the optimising compiler helped, and a node needs that one to keep up with a scan. These options were flags, or priorities set from outside, and were not committed.

## Then, the refusals

We had never looked at *which* refusals the loop was so busy with. In 27 s of the check's record of such a restart, 42,724 of about 50,000 were one and the same, given in 10 ms:
the node had not heard from control, so it could not check the token, and its sixteen places for waiting were taken. Each brought its sender back within a second.
**The storm was of our own making.** A sender that is kept waiting sends nothing.

So when the places are taken and the token was good when control was last heard, the body is thrown away and the refusal is held for 3 s, or until control is back.
That keeps no body in memory. A stranger is still refused at once, and so cannot fill the node's connections this way.

| Option | Late replies | Without a fresh answer, s |
|---|---|---|
| Held, and no precedence | 2,564; 2,701 | 35, 45 |
| Held, and precedence for 30 s (`acbe579`) | 620; 265; 420; 786 | 45, 40, 47, 50 |
| Held, and precedence for good | 73; 118 | 50, 48 |
| **Held, and precedence whenever a crowd waits** (`8fb77d5`) | 2, 4, 0; 169, 59, 1; 124, 27, 105 | 36, 39, 44; 43, 49, 47; **over 71, 79 and 71** |

With 30 s, what was still late came just after the loop had stepped back. But precedence for good would let anyone starve the ring with requests that have no token. So the loop also goes first
for ten seconds whenever eight callers wait for a handshake, out of a ration: two minutes at once, and then a fifth of the time. Waiting for control's word on a token also got a deadline on the loop itself.

The third set of machines had not recovered when those three runs ended. When we looked, it had one very slow machine, which the others kept finding out of reach. To see whether the change was to blame, old and new took turns on the same sets:

| Set | Late replies, before | After | Without a fresh answer, s, before | After |
|--:|--:|--:|--:|--:|
| 1 | 1,388 | 1 | 55 | 38 |
| 2 | 2,695 | 4 | 67 | 42 |
| 3 | 3,168 | 67 | 58 | **61** |

So on the slowest set it did not shorten the outage, and may lengthen it.

## What it costs

A client of a node that is cut off may now wait 3 s before it is told to try another, where it was told at once. It had waited as long in the first ten seconds of the fault anyway.
Precedence takes a privilege, which the service's unit grants with `LimitNICE`. Without it, expect the first row of the second table.

## Wrong guesses

- That the cure was to refuse *sooner*. We had written that down as the next thing to try. It would have made the storm worse.
- That the compiler was the cause, after two fine runs without it. The third, on the slowest machines, was not.

## Limits

- Some replies are still late, mostly refusals that were due at 4.5 s on a core that did not get round to them.
- While control is silent, whoever has a known token can fill a node's connections with held refusals, as with batches that wait for a shard.
- A starting node also answers 429 quickly, while its parser is cold. That makes a second, smaller storm.
- The client ignores `Retry-After`. Politer ones would have suffered less, and gain less.
