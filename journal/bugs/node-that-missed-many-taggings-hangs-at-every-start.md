# A node that had missed many taggings hung at every start

**Found by:** an independent test of memory.

**How it showed:** After 350 taggings of 128 bytes, on 4,096 links with a tag each, the node that had been away collected garbage for 90 s and did not answer.

**Cause:** Its purge made a new string for each tagging and each set of tags: 1.4 million, or over 400 MB.

**Fix:** All sets share one string for each tagging.

**Test:** `MaterializedTagsTest`.

**Cost:** None.
