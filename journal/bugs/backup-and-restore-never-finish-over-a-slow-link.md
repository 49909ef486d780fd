# `backup` and `restore` never finished over 10 Mbit/s

**Found by:** an independent test of the operator's tools.

**How it showed:** Eight pages of 3 MB shared the link. Each try was given up after 8 s and began again, for two minutes.

**Cause:** The limit on one try covered the whole transfer, however steadily it moved.

**Fix:** A try goes on while at least 16 KiB of its reply arrive within each limit. Uploads were fixed with [those of `send`](send-never-finishes-over-a-slow-link.md).

**Test:** `RingstreamTest.aReplyThatKeepsArrivingMayTakeLongerThanOneTry`.
