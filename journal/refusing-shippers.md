# Refusing shippers

- **Decision:** a busy node refuses the whole request with 429 or 503. For rsyslog alone, that reply is cut short.
- **Stands:** yes.
- **Evidence:** rsyslog 8.2302 was run before and after. The other shippers' sources were read.
- **Repeat:** `RsyslogIT`.

The first guess was to answer as Elasticsearch does for a full queue: 200, with 429 in each item. The sources show that this would have lost more than it saved.

| Shipper | 429 or 503 for the request | 200 with 429 in each item |
|---|---|---|
| rsyslog 8.2302 | Drops it | Drops it, unless `retryfailures` is on |
| Vector | Sends it again | Drops it, unless `request_retry_partial` is on |
| Beats, Logstash | Send it again | Beats does too. Logstash was not checked. |
| Fluent Bit | Sends it again, up to `retry_limit` | The same |

Items would also need the body to be read, which a node that is out of memory cannot do. rsyslog does send a batch again when the transfer fails.
A reply that is cut short was chosen over hanging up, because a proxy answers a hang-up with a whole error page of its own. No proxy was tried.
For the collector, 503 stays: older Fluent Bit drops what gets any 4xx there, even 429.

## A retry with `_id`

The cluster deduplicates batches, by producer and sequence. So a request whose documents all have ids gets a producer of its own. The options were reasoned, not measured.

| The producer is named after | Outcome |
|---|---|
| The ids alone | It would lose an event whose id was used before, and a log that is sent again under a corrected mapping. |
| The ids and the bytes | A shipper may write a retry's keys in another order. |
| The ids and the links | Chosen. Whatever differs counts again, so nothing is lost. |

The first objection was that a token would be refused once its producer names ran out. Such a request is now saved without a producer.

A document that comes again beside other ones, as after a shipper's restart, still counts twice. For that, each id must be stored for a week and looked up, on whichever shard got it first.
That is a new stored index, and it was not built. `AgentApisTest.aDocumentThatIsSentAgainWithItsIdCountsOnce` is expected to fail.
