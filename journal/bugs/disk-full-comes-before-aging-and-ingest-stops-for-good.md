# A large batch gets `disk_full` long before aging's threshold, and nothing warns

**Superseded** by [aging by sender](../aging-by-sender.md), which names the present tests.

**Found by** an independent test of [the fix for full disks](burst-into-a-filling-disk-stops-all-answers.md), which caused it.

**How it showed.** With disks of 600 MB at 58%, a batch of 200,000 links was refused at every try. Aging, set to 85%, never ran, and the status was healthy.

**Cause.** The room was divided evenly among the shards, and a batch had to fit its shard's share even while the others were idle.

**Fix.** A leader reports the batch that its share does not cover, and `controller.state.LargeBatches` reserves room for it from the whole disk. A batch is now refused only if
it alone might not fit, and the status then says so. Such a refusal does not set off aging: a batch that was never saved must not delete links below the operator's threshold.

**Test.** `DiskRoomTest.aBatchBeyondItsShardsShareGetsRoomOneAtATimeAndARefusalIsShown`. No test expects aging to make room for such a batch, because that would delete links below the threshold.
