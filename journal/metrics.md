# Metrics by the Prometheus client

- **Decision:** a node exports its metrics with the Prometheus Java client, including latency histograms, the ring's lag in seconds and the JVM's figures.
- **Stands:** yes. It replaces version 0.1's decision to use no library.
- **Evidence:** rough measurements of both libraries' cost, in small programs that were not committed. The rest is reasoned.
- **Repeat:** the long test `WatchingIT` checks the metrics and the alerts. No command repeats the costs.

## The problem

Version 0.1 wrote Prometheus's text format itself, in 40 lines, to save a library's start-up time and memory. It gave up
histograms and the JVM's metrics for that. But Ringstream's promises are about time, and an operator could see neither how long an
acknowledgement took nor how old the answers were.

## The options

Each figure is from three runs of a fresh JVM. The two programs ran at different times, and the second on a busy machine, so only the
size of the jars is a clear difference. Both include the JVM's own warming up, which a node pays for anyway.

| | CPU before the first count | First scrape | More resident memory | Jars |
|---|---|---|---|---|
| Micrometer 1.18, one counter | 114 to 134 ms | 14 to 16 ms | 15 MB | 3.4 MB |
| **Prometheus client 1.10,** a counter, a gauge, a histogram and the JVM's metrics | 119 to 125 ms | 94 to 98 ms | 26 to 27 MB | 0.5 MB |

Micrometer uses the Prometheus client to write the format, and Ringstream exports to nothing else, so the client alone is enough.
Counting a request and its time takes about 100 ns. The JVM's metrics are registered at the first scrape, so they do not slow a start,
and a scrape is written off the event loops. Histograms have eleven fixed buckets, so their memory is fixed too.

Most metrics are read from the status at the moment of a scrape, and must vanish when the node cannot reach the controller.
Those gauges are therefore made anew for each scrape, and are in no registry.

## The lag in seconds

| Option | Verdict |
|---|---|
| Divide the lag in links by the rate of ingest | Not built. It has no value when ingest stops while the ring is stuck, which is when it matters. |
| Have the controller remember when each link was saved | Not built. It is exact, but changes the status message, and starts again with each new leader. |
| **Each node remembers how many links were saved at each scrape, and interpolates** | Chosen (`LagEstimator`). It errs by less than the scrape interval, which suits an alert at 30 s. It cannot prove a lag of under a second in a burst. |

**Bytes between nodes** are counted by the caller, both ways, because only the caller knows the peer's
id and the kind of request that a reply belongs to. They are bodies: a frame adds 18 bytes and the
kind's name, and TLS its own.

## A wrong guess

We thought that the lag in links and the refusals would tell an operator enough. A cluster that acknowledges slowly but refuses nothing shows in neither.
