# One large batch makes a large cluster's ring start again and again

- **Found by:** a study of overload, with 25 nodes and one allowed batch of 1.6 million new pairs.
- **How it showed:** up to 39 ring epochs in a minute, no fresh answer meanwhile, and a log that blamed healthy nodes in turn. No answer was wrong.
- **Cause:** a round was sized for all nodes, though only three can feed one shard. Their row returned all its bundles in one reply, and their letters were gathered too. Either could pass the 16 MiB of a message.
  The head took that for the loss of a node, and each repeat or replay planned the same round.
- **Fix:** on the grid, a round takes at most 196,608 links of one shard, which is what its replicas were sized for. A row is asked in parts of at most 131,072 links, and a round uses hubs only if none would carry more than 65,536.
  Should a round of over a sixteenth of the full size fail all the same, it is repeated at half its size, also in a view. Later rounds double again.
- **Checked:** with real processes, four runs of three such batches each began no ring epoch.
- **Cost:** a backlog in few shards takes more rounds, and so does the time just after a loss under heavy load. Neither was measured.
- **What is left:** the bounds count links, and not bytes. A message that is still too large costs its node a second out of the rounds.
- **Test:** `WindowDispatcherTest` tries 300 uneven backlogs, and `RoundPlannerTest.aLargeRoundIsRepeatedAtHalfItsSizeAndLaterOnesGrowBack` the repeats.
  `aReplayOfLinksWithSmallBundlesTakesTwoRounds` had put two million links into two shards of 64 nodes, which is the shape of this bug. It now spreads them over 64 shards.
