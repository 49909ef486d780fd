# The Java client forgot the watermark of an export

- **Found by:** an independent test of exports and feeds.
- **How it showed:** After an export, a question that allowed stale answers could get one from before it.
- **Cause:** The client's list of replies with watermarks lacked exports.
- **Fix:** It has them, and their listing. So has Python's listing.
- **Test:** `ExportWatermarkTest`.
