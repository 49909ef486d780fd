# Scrubbing a log that is being written

- **Decision:** the scrubber asks the log which entries are being written, and demands only the others.
- **Stands:** yes.
- **Evidence:** failures reproduced by a test.
- **Repeat it:** `RatisLogTest`.

## The problem

In four runs of five, the independent check saw a node call a sound log damaged and write it anew (`ce3f8a9`). No harm was seen, and
it looked like noise. Every such line named the open file.

Ratis fills the end of that file with zeros, and writes entries over them. A reader that has seen the zeros and then meets a new
entry finds bytes after the end, or half an entry. A file can also be renamed or trimmed between being listed and being opened.

| Option | Verdict |
|---|---|
| Leave out the open file | A quiet log may have no other for months. |
| Read again, and believe only a second failure | Not built. On one core, the writer can be stopped in mid-entry for both readings. |
| **Ask the log which entries it was writing** | Chosen (`d8d59a6`). An entry that was on disk before the reading began must be readable, and so must the zeros if nothing was appended. |

## What the test found

The test scrubs in a loop while a thousand entries are appended. With the cure in place, its first run failed in another way: the log's
writer had died, because the file that it had just created was gone.

**The scrub had deleted it.** To learn the range in a file's name, it called Ratis's `matchLogSegment`, which also deletes an open
file that is empty; and a new one is, for a moment. By Ratis's code, with other timing the member would have gone on acknowledging entries into a file without
a name, until the next file was due. So a link could have had one copy fewer than promised. No run had shown that. Ratis is now given a made-up name.

Each of the three cures has a test that fails without it, in `RatisLogTest`.

## Wrong guesses

- That a false alarm which does no harm can wait. The race behind it had a sibling that did.
- That a method named for matching only matches. Its documentation says otherwise.

## The pace of a pass

Ten minutes after [64 machines](the-hard-day.md) with 15 billion links had restarted, all began their first pass. Each read up to 142 MB a second for two minutes, which took about a sixth of cores that were full already. Disks were marked as slow, and ring epochs ended.

With the usual period of six hours, a shard's replica now takes a step every 5.4 s and not every 0.3, and a partition's every 1.8 s and not every 0.1 (`ScrubPace`). By calculation that is 8 MB a second, and a full-size node's pass ends within three hours. It has not been measured.
Whatever is left after half the period runs at full speed. The price is that damage is found later after a start: that cluster's first pass would take half an hour, and a node that restarts sooner checks only its oldest files.

## Limits

The scrub of journals, the index and the metadata reads through the page cache, so it may miss damage to a file that is cached. A follower that drops entries during a scrub may still write a sound log anew.
