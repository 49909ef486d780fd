# A dry run can be continued until it is exact

- **Decision:** a dry run returns a cursor. The command, the console and the libraries follow it until every link has been read.
- **Stands:** yes.
- **Evidence:** before and after, on a running node. The rival designs were only reasoned about.
- **Repeat it:** `NarrowCutIT`, run as CONTRIBUTING.md shows.

## The problem

A dry run read slices of 16,384 links for two seconds, and scaled up what it saw. With 300 million links stored, that was about 6%. It saw none of one sensor's 10,000 links.
The command said that 0 links would go and set a limit of 100, and the cut failed after 80 s.

## The options

| Option | Outcome |
|---|---|
| A confidence bound over the slices | A sample of 6% misses 110 slices one time in a thousand, so the bound for "none seen" is 1.8 million links. That guards a cut of 10,000 against nothing, and still fails sometimes. |
| Count through the index | It knows entities, but no sensors, kinds or tags. |
| A job that counts | It would wait behind cuts, and needs stored state and a way to cancel. |
| **A cursor that the client carries** | Chosen. No node keeps anything, any node can go on, and a client that leaves costs nothing more. |

The price is time. At 6% in two seconds, the exact count of that store would take about 35 s, before a cut of 80 s. That figure is calculated, and was not measured.
`--max-dropped` skips the wait. The reply to a single request has bounds that are certain, and therefore wide. The preview of a hold shows the lower bound, because a hold may be urgent.

On one busy node with 300,000 links and a slow pattern, a single request read 2% and saw none of a sensor's 10,000 links. Version 0.2.1 then failed the cut on its limit of 100.
This version counted 10,000, set a limit of 12,600, and dropped them.

## Wrong guesses

Asking the replicas in a fixed order seemed enough. But with one node of three dead, each request waited three seconds for it and then counted for two, which outlasted the request.
The count got 503 for 90 s, until the test gave up. A node that has failed is now asked last.
That was not enough. A survivor then counts two shards, and with a slow pattern one slice held its loop for the whole two seconds, so the second shard timed out. A count now gives way every 50 ms.

An exact count is not enough. A narrow cut is often aimed at a sensor that is still sending, and the count and the user's answer can take minutes. So the cursor of an exact count
adds the links that were saved since, and the clients use that just before they order the cut. That step must not hide a lifted hold, so a cursor is refused once the holds have changed.

## What is still weak

The cut has a later `now` than its count. The margin of 5%, or 25% after a long count, covers that unless the cut's whole range is only a few times as long as the delay.
Giving the cut the count's `now` would end this, but a job's `now` is also the time at which it is recorded as ordered.
