# Nodes write incremental backups

- **Decision:** a backup is pages of links, named by their positions. A later backup shares those pages, and adds a file of edits where jobs have changed one. A running backup holds back purges, and not cuts.
- **Stands:** yes, except that a page from which a cut has dropped a link [is now written again](bugs/backup-after-a-purge-keeps-its-links.md).
- **Evidence:** the chosen design was measured. The rivals were only reasoned about.
- **Repeat it:** `experiments/backups/beside-load.sh with --nodes 8 --pin 0 --rate 900k --warm-up 30 --duration 25`, with `BACKUPS_FROM=36`. For the sizes, run `experiments/backups/Nightly.java` on the class path of `bin/bench`.

## The problem

A backup copied every link through one client, every time. For 93 billion links that projected to five hours and 830 GB. Any cut deleted it half way.

The roofline is the new links: at 8.4 bytes each, one day in 30 is 3.3% of the store.

## Options

| What to share | Why not, or why |
|---|---|
| Segment files | Replicas cut their segments at different places, and compaction and purges rewrite them. So another replica, or a merge, uploads unchanged links again. |
| Pages named by a hash of their links | One link in 512 arrives up to 20 days late, so a weekly cut changes most pages by a few links. |
| Old pages, and the jobs to replay on a restore | It uploads least. But a backup would depend on what predicates mean in a later release, and nobody would know how much of a page is dead. |
| **Pages by position, with edits** | A link keeps its position on every replica for good. An edit lists the surviving positions, and those that gained a tag. The replica works that out from its own links, and downloads no page. |

| How to survive a cut | Why not, or why |
|---|---|
| Hard links to the segments | They exist only on the replica that made them, so the backup would die with that node. |
| **One number in the metadata, beyond which nobody purges** | Reads already apply unpurged jobs by watermark, so any replica can go on. It costs room until the backup ends, which is why a stalled one fails after ten minutes. |

A page's name has its range and its count, so a listing is all that a resumed upload needs. Deleting is a mark and sweep, which can be repeated after any crash, as counting references cannot.

The S3 client is Amazon's, over the JDK's HTTP client. It adds 9 MB of jars.
The copy through the command keeps its own format, which must stay readable anyway. Both kinds read links through `BackupReader`.

## Results

Three nodes, 20 million links of `office`, and a shared folder. The times are the worse of two runs on a busy machine, and the last row was run once.

| Backup | Uploaded | Of its files | Time |
|---|--:|--:|--:|
| The first, of 36 days | 163 MB | 100% | 3.3 s |
| Nothing has changed | 13 KB | 0.01% | 1.0 s |
| After one more day, and a cut of the oldest week | 6.3 MB | **4.6%** | 3.7 s |
| After a tagging of one sensor's links | 80 KB | 0.06% | 2.7 s |
| After a cut of 82,171 scattered links | 161 KB | 0.12% | 3.1 s |

Eight nodes of one core each took 900,000 links a second, in three alternating pairs of runs. SeaweedFS ran on the same machine, without TLS. No answer was wrong.

| | p99 from send to answer | Cores used | Peak memory of a node |
|---|--:|--:|--:|
| No backup | 420, 437 and 474 ms | 5.7 to 6.0 | 819 MiB |
| One full backup after another, of up to 414 MB | 526, 594 and 684 ms | 6.5 to 6.8 | 850 MiB |

## What failed

- The first version passed its unit tests, and no node could start. Two requests named their reply only through an interface, which the RPC layer does not follow.
- A test expected exactly two backups after it had removed a policy that keeps two. A backup that is still running then ends, and deletes nothing.

## Next

- Nothing was run above 50 million links, or against Amazon S3.
- After any job, a backup reads all local links again. Each page's range of times would let it skip most of them.
- A node uploads and deletes one file at a time, so a distant store will be slower.
- A backup trusts that a position keeps its link. Vouching for an older disk can break that, and the operator must then ask for a full backup.
