# On a sampled store, aging missed a small history and deleted it for a flood

**Superseded** by [aging by sender](../aging-by-sender.md), which names the present tests.

- **Found by:** reading the code, during [an earlier fix](aging-misses-backdated-huge-and-short-floods.md)
- **How it showed:** A real node had 4,800 links of 24 days, a flood of 5 million, and a slow hold that made each count a sample. Aging ordered a cut of the whole history. It now warns and cuts nothing.
- **Cause:** A count may read as few as 16 slices of a shard, and saw only their days. A history of several percent can lie between them. If one slice did hit it, that slice passed for one very busy day, which explained a flood of several days.
- **Fix:** Links are stored in the order of their arrival. So `DaySearch` halves the stretch between the two known chunks whose days are furthest apart, up to 128 times, and their days join the sample's. `FloodEstimator` also fills the gaps between slices with those days when it measures the history's rate.
- **Test:** `SampledHistoryTest`, on a real store. In a trial of 280 random floods, each seen through 16 slices of 200 links, aging had missed 22, and now misses none.
- **Cost:** Up to 128 more reads of a chunk, in one turn of the scan loop, each time aging counts. In the same trial it took 8 of 140 ordinary streams for a flood, and had taken 3. That refusal can end when the node has time for more slices. A few spared links can now [stop aging](aging-stops-after-a-restore-of-spared-links.md) on a large store too.
- **Limit:** Only the days that the search finds count. When time is short, it looks at one link for each of the first 16.
