# Metrics without a library

**Problem.** A node must serve Prometheus's text format. The first build file named Micrometer
(`1caa6db`).

**Measured.** A program that makes Micrometer 1.18's Prometheus registry, moves one counter and scrapes
once, on JDK 25, three runs: 114 to 134 ms of CPU before the first count, 14 to 16 ms for the first
scrape, 294 classes, and 15 MB more resident. Its jars are 3.4 MB. That program was not committed, and
no node ever used the library.

**Chosen.** No library. Eight of the metrics are counters; all the others are read off the status at
the moment of a scrape, and must vanish when the node is out of touch, which a registry of long-lived
gauges does badly. What was left for Micrometer to do was the text format, which is 40 lines, and
`promtool check metrics` judges those in a test.

**Given up.** Histograms, and the JVM's own metrics. There is no metric of latency: the lag of the
ring and the refusals by code are what the alerts go by.

**Bytes between nodes** are counted by the caller, both ways, because only the caller knows the peer's
id and the kind of request that a reply belongs to. They are bodies: a frame adds 18 bytes and the
kind's name, and TLS its own.
