# `check` and the scrub missed damage to five small files

**Found by** a review of the known issues.

**How it showed.** A flipped bit in `raft-meta.conf` made a replica go by the wrong members. The scrub did not read the vote, and `check` passed a short `synced` or `last-time` and a missing `cluster-id`. `check` also advised deleting a damaged replica of a single node that was growing, though no other node might have it yet.

**Cause.** Ratis writes the members without a checksum, and the other files had no reader in those tools. `check` counted a joiner as a copy.

**Fix.** The members get a checksum in a protobuf field that Ratis passes over (`MembersFile`). The scrub writes them and the vote again from memory. `check` reads the other three, and says to keep a growing node's folder.

**Test.** `DamagedMembersTest`, `RatisLogTest` and `UncheckedFilesTest`.

**Cost.** Each member writes and syncs the list once more after each election. A list of an earlier release has no checksum until the next election.
