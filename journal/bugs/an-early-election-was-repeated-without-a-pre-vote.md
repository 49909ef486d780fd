# An early election was repeated without a pre-vote

**Found by:** a review, by reading. Ratis's source confirms it. It was not seen on real processes.

**How it showed:** A candidate whose requests arrive, but which hears no replies, would raise its term every second, and depose each new leader.

**Cause:** Ratis skips the pre-vote for a member that is told to stand, and does so in every retry too.

**Fix:** `CandidacyCheck` sends no request for a further term without a pre-vote, so the member becomes a follower again. Ratis has raised its term once more by then, so it can still cause one election when it returns.

**Test:** `CandidacyCheckTest`.
