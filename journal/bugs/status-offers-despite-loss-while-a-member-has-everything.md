# The status offered `despite-loss` while a running member had everything

**Found by** an independent test, which saw that advice once with a single older disk.

**How it showed.** The status said that the controller's logs lacked changes, and named the setting that gives them up. With it, the short logs could have outvoted the complete one.

**Cause.** The warning came as soon as a majority had reported short logs, as one older disk and one member that lags do. It took no notice of a member that had answered otherwise, or had yet to answer.

**Fix.** The setting is named only if every member is short or out of reach. Otherwise the warning names the members that may have the changes, and says to keep their disks.

**Test.** `OlderDisksWarningTest`.
