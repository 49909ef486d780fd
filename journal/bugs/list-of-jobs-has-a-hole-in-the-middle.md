# The list of cuts left out jobs in its middle

- **Found by:** an independent test of deletion
- **How it showed:** With a member away and over 4 MiB of ended cuts, the list ran from the first to the last, and lacked three
  between.
- **Cause:** The controller cut its list at the newest 4 MiB, and the node put the archive's jobs in front all the same.
- **Fix:** If the controller has left some out, it tells the node to add none.
- **Test:** `ActiveControllerTest.aListOfJobsThatIsCutShortIsNotJoinedToTheRetiredOnes`.
