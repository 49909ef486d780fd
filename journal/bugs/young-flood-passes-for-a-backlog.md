# A flood that was dated over the held days passed for a backlog, and aging deleted the history

**Superseded** by [aging by sender](../aging-by-sender.md), which names the present tests.

- **Found by:** an independent test of [the changed rule for floods](aging-misses-backdated-huge-and-short-floods.md). No release had that change.
- **How it showed:** A hold kept the newer half of a live stream. One sender sent a third of all links at once, dated evenly over the held days. Aging dropped all the history that it could, and did not warn.
- **Cause:** `AgingSample.date` took young links for a backlog if they were dated after those that aging may drop, and counted them by their time. So the flood got the tolerance of the whole held period.
- **Fix:** A backlog must also be dated after every link that arrived before it. Links that lie on top of others count from their arrival again.
- **Test:** `MinimumAgeTest.norForOneThatLiesOnTopOfLinksThatCameOnTime`
- **Cost:** A large real backlog that comes after newer links, or out of order, can count as a flood while it is young or held. Aging then warns and waits.
- **Limit:** Links that are dated into a time in which nothing came still count as its backlog, whoever sent them.
