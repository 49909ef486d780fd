# The console missed a name that is stored in mixed case

**Found by:** an independent test of the console and the commands.

**How it showed:** `kim.lee` did not find `account:Kim.Lee@Depot`, which a table had stored as it came.

**Cause:** Names are hashed and sorted by their bytes, so the console must guess each spelling.

**Fix:** Capital initials are tried too. **Other mixes, such as `McAfee`, are still open.** Trying all takes 2^n lookups for n letters, and walking the sorted names takes two searches a letter, or 75,000 for a full list of names of 15 letters. A full fix needs an index that ignores case, which is a new stored format.

**Test:** `ConsoleListsIT`, where `aNameInAnyMixOfCasesIsFound` is expected to fail.
