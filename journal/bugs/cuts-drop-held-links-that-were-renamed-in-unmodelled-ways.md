# Cuts dropped held links that were renamed in ways which the guard had not modelled

**Found by:** independent tests of holds and of upgrades.

**How it showed:** A hold was set, names changed, and the next cut dropped the held entity's new links, with no warning. These did it:

- A sender's 65th site.
- Assets that gained a namesake of a held machine, or lost the machine.
- A site, in a request or on a new token, for the sensor of a held machine of the assets.
- A new token's site, while another sensor had none.
- Assets or a site, under a hold on a suffix of accounts.
- A table's title, under a hold with a regular expression.
- A second domain's first logon, or its SID after the finalize.
- The finalize, for a site's addresses in a table.
- The upgrade, for a table's id `102.0`.
- A restore from 0.3.1, under a schedule that spared a suffix.

**Cause:** The guard restated the naming rules on sample names, and took "no miss seen" for "no miss".

**Fix:** [Any change to an input of naming makes such holds and schedules keep all later links](../holds-in-doubt.md), until they are set again. A schedule that spares a name is refused if it is known to miss the new one.

**Tests:** `HeldThroughRenamingsTest`, and `FollowedNamesIT` on real processes.
