# A CSV file with unknown titles was read by the default columns

**Found by:** the project's own record.

**How it showed:** Under `user,machine,port`, the port was saved as a time in 1970.

**Cause:** The header was one unreadable row, after which the file counted as having none.

**Fix:** A first line of three or more plain words is a header. If it names no `src` and `dst`, the rows under it
are unreadable, and the reply says why. A header of two unknown titles cannot be told from a link, and is still
saved as one.

**Test:** `NoWrongLinksTest.csvWithUnknownTitlesIsNotReadByTheDefaultColumns`.
