# Links with many tags stopped every reader of changes, and the export of a tree

**Found by** independent tests of the feeds and of exports.

**How it showed.** A step with 4,900 links, which later got 90 long tags, had 413 even with `limit=1`, so no reader got past it. `export --tree` failed in the same way for 2,200 links with 400 tags.

**Cause.** Both kinds of page were limited by their number of links, and not by bytes. After taggings, one link can take 115 KB of heap.

**Fix.** `StageAndShardReader.linksWithin` stops at a number of bytes, and says how many links would fit. A tree then gives a shorter page. A page of changes leaves its later steps to the next page.
A single step whose links take over 32 MiB keeps one link for each group, and then counts its least groups as `omitted`, as it does beyond 5,000 records. Leaving out tags would have given wrong links, and a group without links would have broken readers.

**Test.** `ManyTagsTest`.
