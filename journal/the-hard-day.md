# The hard day, on 64 machines

- **Decision:** One script runs the desk's hard day, so that every version meets the same one.
- **Stands:** yes.
- **Evidence:** None yet.
- **Repeat it:** [`harness/machines/day.py`](../harness/machines/README.md).

## The questions

One machine cannot answer these: it has no room for 15 billion links, its nodes share a disk and their pauses, and their messages cross no network.

1. With 15 billion links stored, is each minute's p99 within a second, in a scan of 900,000 links a second beside a small cut, the weekly cut, views and watches?
2. How long do answers and acknowledgements stop when the machine of a home, the head, the builder or the active controller is destroyed, frozen or restarted?
3. How long do a small cut and the weekly cut take at that size, and which of their steps is longest?
