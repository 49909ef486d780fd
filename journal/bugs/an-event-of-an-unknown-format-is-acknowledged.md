# Splunk's route acknowledged an event of an unknown format

**Found by:** the author of [the fix for missing facts](../missing-facts.md), and confirmed by an independent test.

**How it showed:** A request with one readable event and one of no recognized format got "Success". The second was only counted as unreadable, though a mapping could have read it.
Fluent Bit's bulk requests had the same loss, since it is not told of unreadable items.

**Cause:** That route has no reply for each item. A broken record must not block a shipper's queue, and one of an unknown format was taken for broken.

**Fix:** The format is one more fact that a token or a request states: `default_format`, which may be `skip`. Without it the request gets 503 before anything is saved, so its retry doubles nothing.
Binary text and damaged JSON are still only counted. A misspelled default format waits too.

**Not chosen:** Saving the readable events and refusing the request would double them at each retry. Using `format=` as the fact would override the formats that events show.
A bulk item whose sender reads each result keeps its 400: that is no acknowledgement, and programs written for 0.3.1 expect it.

**Cost:** An agent that sends noise beside its logs now stops until `skip` is stated. The status names the command.

**Test:** `AgentApisTest.anEventOfAnUnknownFormatWaitsAndItsRetrySavesEachEventOnce`.
