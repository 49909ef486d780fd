# A shard's last replica does not serve links of whose commit it has not heard

**Found by** the project's own fault tests.

**How it showed.** With two of five nodes killed just after a batch, fresh questions got 503 until one returned. After two quiet seconds, the same kills cost 1 to 2 s.

**Cause.** The ring must read every shard up to the watermark. The last replica had the batch in its log, but its leader died before it could say that the entry was committed.

**Fix.** A replica that has had no leader for 2 s asks the controller for the last entry that was acknowledged. If its log has that very entry, by term and index, it applies the log through it. By log matching, those entries are the committed ones.

**Still open,** with no fix possible: if the two lost replicas acknowledged an entry that the third never got, its links are on no running disk, and no answer without them is fresh.
Waiting for all three replicas would make one lost node stop ingest.

**Test.** `TwoFaultsTest.theLastMemberAppliesWhatWasAcknowledged`. `theLastMemberServesWhatTheOtherTwoAcknowledged` is expected to fail.
