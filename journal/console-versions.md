# How a page of the console learns that its answers are out of date

- **Decision:** A page reads the graph's version before it asks, and compares it once a second and before each export.
- **Stands:** Yes.
- **Evidence:** Reasoned, and tested in a real browser.
- **To repeat:** Run `ConsoleFreshnessIT`.

After a cut, four of the five kinds of page went on showing and exporting deleted links as fresh. An answer has a watermark, but does not say which cuts it reflects.

| Option | Why it was not chosen |
|---|---|
| Give each page the canvas's listener, which compared successive statuses | It misses a cut between the answer and the first status. A tab that is opened in the background polls nothing, so that gap can last hours. |
| Compare each answer's watermark with those of the finished jobs | It is exact, but every open tab would read three lists of jobs each second. |
| Ask every question again on a timer | A path or a search can take seconds on a large store, and the canvas would never keep still. |
| **Read the serving generation and the view first, and then ask** | This was chosen. A change between the two only makes the page ask twice. |

A cut, a mute, its lifting, and a view that is dropped, made again or no longer ready make the page ask again.
The first plan was to do the same when a view is refreshed. But a view may be refreshed every second, so a refresh, or a tagging in a view that reads tags,
only takes "fresh" away and offers **Ask again**. The page does that too while its node gives no generation, and then refuses exports.

Each page costs one more request before its questions. It waits at most two seconds for that, so that a node without a controller can still show a stale answer.
