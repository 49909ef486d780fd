# A confirmed cut is bound to its number and to its holds

- **Decision:** The number in the console's question becomes the cut's `max_dropped`. The order also carries its dry run's cursor, and the cluster refuses it if the holds have changed since that count.
- **Stands:** Yes.
- **Evidence:** Reasoned, and tests in a browser. Nothing was timed.
- **To repeat:** Run `ConsoleChangesIT`, as CONTRIBUTING.md shows for one test on real processes.

## The problem

In 0.2.1, a tester previewed a cut of 1 link while a hold saved 10 others, lifted the hold, and confirmed "Delete 1 link".
The cut deleted 11, because its limit was the count plus 5% and 100 links. Ten links that arrived while the question was open would have gone too.

## The options

| Option | What it does |
|---|---|
| Count again just before the order | It misses a hold that is lifted while the order is on its way. |
| Always use the exact count as the limit | It is safe, but "older than 30 days" would nearly always fail on a busy cluster, since links pass that age between the count and the order. |
| Rewrite the predicate with a fixed `now` and a latest time of arrival | The list of jobs would show a predicate that nobody wrote, and a hold's `now` would still move. |
| Have the cluster check the holds, and keep the margin | It protects held links, but "Delete 1 link" could still delete 101 others. |
| **Have the cluster check the holds, and ask about the limit itself** | This was chosen. |

The limit is the exact count, unless the predicate or a hold reads `now`, or the count has grown since the preview. Then it has the dry run's margin,
and the question reads "Delete up to 101 links". If the count passes the limit while the question is open, the console asks again.

The check needed no new message between nodes. The controller already refused a cut that was compiled with other holds than its own,
and the signed cursor already held a hash of the holds. The node only compares the two.

## What it costs, and a wrong guess

A cut with an exact limit fails if one more matching link arrives in the moment of its order. It drops nothing, and the user orders it again.

The first plan was to refuse every order whose holds had changed. But the repetition of an order whose reply was lost would then have been told
that nothing was ordered, while its cut ran. So the node first looks for a cut with that id.
