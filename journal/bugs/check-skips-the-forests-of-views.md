# `check` called a folder sound though a view's forest was damaged

- **Found by:** an independent test of the operator's tools.
- **How it showed:** With every file of a view's forest overwritten, `check` exited with 0.
- **Cause:** It took only folders with up to nine digits for generations, and those of views have thirteen.
- **Fix:** It takes up to eighteen.
- **Test:** `UncheckedFilesTest.aDamagedMarkOrFileOfAViewIsReported`.
