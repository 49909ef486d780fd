# A machine's account became the asset of another realm

**Found by:** an independent test of names.

**How it showed:** `LAB\PC7$` became `host:pc7.lab.example` though that realm's short name was `research`. In a realm's first batch, `CORP\PC1$` became a machine of another realm.

**Cause:** The asset was guessed from its first label, and with the table from before the batch.

**Fix:** The guess is not made if the table has the machine's realm. If no realm has the short name yet, the asset is found only once the batch's realms have their names.
Parsing the body a second time was rejected: every raw body would have to be held until its end, in case it brings a realm.

**Test:** `AssetsTest`, and `NamesInLogsTest.aMachinesAccountFollowsTheShortNameThatItsOwnBatchClaims`.

**Cost:** A batch with such an account is packed twice.
