# A restore whose forest did not fit waited without saying why

**Found by** a developer, who was trying to repeat a report that a restore into disks of 16 MB had stopped two nodes.

**How it showed.** The restore stayed at the step `forest`. The status advised a cut, which is refused during a restore.

**Cause.** The restore's warning replaces those about the forest, and did not look at the forest that is being built.

**Fix.** That warning now names the node without room, and says what helps. The restore still waits, and the command shows only the step.

**Test.** `StatusBuilderTest.aRestoreWhoseForestDoesNotFitSaysWhatItWaitsFor`.

**Not repeated.** No node stopped in nine restores of 200,000 to 1,000,000 links into three real file systems of 16 to 48 MB. At least 380 KB stayed free on those of 16 MB.
That is all the room for the writes that reserve nothing, so a stop remains possible on disks this small.
