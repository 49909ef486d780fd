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

## A retry with `_id` still counts twice

This was reasoned through, and not built. The cluster deduplicates batches, by producer and sequence. Naming a producer after a request's ids would cover only
a retry of exactly that request, but Beats retries the failed part of one. It would also use a producer name for each request, and
the token would be refused once its names ran out. So each id must be stored for a week and looked up, on whichever shard got it first. That is a new stored index.
`AgentApisTest.aDocumentThatIsSentAgainWithItsIdCountsOnce` is expected to fail.
