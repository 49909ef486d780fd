# Filebeat's modules gave wrong times and lost logons

**Found by:** an independent test of the sources and senders.

**How it showed:** A connection got the time of its reading, a logon gave no link, and a blocked scan gave one.

**Cause:** Nodes said that every ingest pipeline exists, ran none, and read the unfinished documents as ECS.

**Fix:** No pipeline exists or can be stored. A document that awaits one is read by its original line, or is unreadable. Filebeat itself was not run.

**Test:** `AgentApisTest.noPipelineExistsOrCanBeStored` and `AgentEventsTest`.

**Cost:** Complete ECS that names a pipeline is refused too, since nothing shows what the pipeline would have done.
