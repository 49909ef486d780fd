# A new head waits for a stage in a full ring

Seed 900109 at `cfc5965c` made no progress for 100 s. In term 6 of a ring epoch the new head asked
for stage 8, and the controller refused every time: a stage must retire before another opens. The
directory had written every era before 7, yet no stage retired and no round ran. No link was lost
and no answer was wrong.

The cause is not found. Until it is, a head that has waited a minute for one stage after a takeover
gets a new ring epoch, which is the ring's last resort. That ends the stop, but costs a minute.

Seed 32900003 also made no progress at `cfc5965c`. There, a change had lengthened the time after which
a large cluster's replies shrink. With the earlier rule restored the seed passes. It was
not traced, so the rule may only have changed the seed's course and hidden a second stop.
