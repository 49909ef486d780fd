# A machine's account became the asset of another realm

**Found by:** an independent test of names.

**How it showed:** `LAB\PC7$` became `host:pc7.lab.example` though that realm's short name was `research`. In a realm's first batch, `CORP\PC1$` became a machine of another realm.

**Cause:** The asset was guessed from its first label, and with the table from before the batch.

**Fix:** The guess is not made if the table has the machine's realm. The first batch is open, and no fix was tried: it needs the body to be parsed again after its realms are reserved.

**Test:** `AssetsTest`, and `OpenNamingBugsTest`, expected to fail.

**Cost:** None.
