# The console's second tagging from one form tagged nothing

- **Found by:** an independent test of deletion
- **How it showed:** More links arrived, and the analyst previewed and ordered again. The console said "is ordered", but only the
  first links had the tag, and the weekly cut dropped the others.
- **Cause:** The default id changed only when the form did. So the cluster answered with the old job, which the console reported
  as new.
- **Fix:** The default id is renewed once an order is placed. If a typed id gives a job from before the preview, the console says
  that nothing new was ordered. So does the command line, if `--id` gives a job that has ended.
- **Test:** `ConsoleIT.theSameFormTagsTheLinksThatHaveArrivedSinceItsLastOrder`, and `CommandsIT` for the command line.
