# A ring earns its optional moves

- **Decision:** A ring's head and stages may leave nodes that are slow, or silent but not yet down, four times in a row. The ring earns a move back for every 5 s in which it keeps up, and for every 60 s in which it does not.
- **Stands:** yes.
- **Evidence:** Reasoning and a unit test. Its gain was not measured apart from [the windows of questions](question-windows.md).
- **Repeat it:** `RingReconcilerTest`.

## The problem

A head that was flooded with questions looked silent or slow, so a cold node took over, and got the same flood. With no fault, 32 nodes began four terms in 50 s.
The windows end that flood. But any other load that follows a role would do the same, and the controller cannot tell it from a bad machine.

## The options

| Option | Verdict |
|---|---|
| Wait longer before every takeover | Every frozen head would cost that much more. |
| Count the head's polls as signs of life | They share a core and a network thread with its heartbeats, so they fall silent together. |
| Earn moves only while the ring keeps up | If the fourth move ends on a bad machine, the ring never keeps up, and stays there for good. |
| **The same, and one move a minute otherwise** | Built. A node that is down, restarted, stopping or choked is left at once, and for free. |

Each generation has its own budget, since one slow node may have to give up the rings of many views at once.

## The cost, and what is left

When the budget is spent, a frozen head is replaced after 2 s instead of 0.8 s, and a slow one after up to a minute.
Moves of homes keep their own waits (`HomePlacer`), and a late view is still rebuilt. Neither draws on this budget.
