# A cut that drops nothing builds nothing

- **Decision:** a cut first searches for one link that it would drop. If there is none, it takes effect in the serving forest. A cut of `false` always builds.
- **Stands:** yes.
- **Evidence:** before and after, in [the notes on reading less](pushdown.md#results). The rivals were only reasoned about.
- **Repeat it:** `EmptyCutsTest`, `CutIT` and `bin/simulate 1 200`.

## The problem

A cut of a misspelled name, or a schedule that finds nothing old, read all links and wrote every entity again. Other jobs waited behind it.

## The options

| Option | Why, or why not |
|---|---|
| Stop the build when its first step has counted none | That step is most of the build. |
| Count first, and then build | A predicate that must read everything would read it twice in a row. |
| Search beside the build from the start | No real cut waits. But every empty one would start a generation on all nodes, and take the place of a view's refresh. |
| **Wait for the search's first turn, 3 s at most, and then go on beside the build** | A search stops at its first link, so a real cut rarely waits long. |

The wait is only in the active controller's memory, and a new one waits again.

The search must see what the cut sees. So it counts only at a watermark after all earlier jobs, and not at all if the cut reads tags and a later tagging exists. It stops once other jobs share the cut's build, which would have to start again.

A mute that matches nothing still builds. It also hides links that are yet to come, and the serving ring would have to learn of it at an exact position in each shard.

The purge of such a cut reads nothing, and leaves the index and the counts of pairs alone. It still erases the log and whatever was set aside, where links that were never acknowledged may lie.

## Forcing a build

The upgrade and the fault tests need a forest that is built from the shards alone. A field in the request would have changed the API, the stored job and three clients. The upgrade already used a cut of `false`, so that is now the documented way.

## What went wrong

The first version changed no forest, and thought that enough. The simulation failed one seed in 200: a question that allowed stale answers got one from just before the cut, after the cut was seen to be done. The links were the same, but the promise is about watermarks.
Each serving forest's floor now rises to the cut's watermark, and the cut waits until the main ring is within 1.5 s of the newest. Two more seeds then showed the same of the later pages of a listing, whose cursors had relied on the change of generation.
