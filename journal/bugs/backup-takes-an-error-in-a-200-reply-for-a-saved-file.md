# A backup took an error inside a 200 for a saved file

**Found by:** an independent test of backups.

**How it showed:** The store answered one upload with 200 and an error in the body. The backup was `done` without that page.

**Cause:** Nothing checked that an uploaded file was there.

**Fix:** Every file is read back and compared as it is written. A difference is a failure that may pass, so the upload is tried again.

**Test:** `S3StoreTest.anUploadThatWentWrongIsWorthAnotherTry`.

**Cost:** One download for each upload.
