# Three ways around a hold's doubt

**Found by:** an independent test of [the doubts of holds](../holds-in-doubt.md), before their release.

| How a cut dropped a renamed link | Cause | Fix |
|---|---|---|
| A confirmation that was written before a renaming arrived after it | The doubt did not advance the hold's revision | Every change of names does. So does the end of a restore, which a further test found missing. |
| Before the finalize, a hold was restored, or a fast clock was put right | The derived doubt began at the hold's date | It covers every link |
| 0.4.0 restored a backup from before the finalize | Backups had lost the hold that stands in for one with a miss | Such backups have it again |

The price of the second fix is that no cut drops anything during an upgrade while a hold reads names.

**Tests:** `HeldThroughRenamingsTest`.
