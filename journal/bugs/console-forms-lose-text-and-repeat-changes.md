# The console's forms lost text, repeated changes and hid consequences

**Found by:** an independent test of the console.

**How it showed:** A replaced watch lost its view with no word. Forms lost their text on a reload. A double click showed 412 for a change that had succeeded. A viewer saw the form for cuts until the role was known. Two names on one line of a watch never alerted.

**Cause:** The question listed only names, targets and the webhook. Only the address kept any text. Buttons stayed in place while their request ran. An unknown role counted as an admin. A line was always one name.

**Fix:** The question describes both watches and warns of a lost view or webhook. Drafts are kept in the storage of the tab. A button goes away while it sends, and the second click of a double click is ignored. Forms are hidden until the role is known. A line with several prefixes is watched both whole and in parts, since a name may hold a comma.

**Test:** `ConsoleRevisionsIT` has one test for each.

**Cost:** A line with two names counts as three names.
