# A disk that filled during the first WAL segment needed 16 MiB to resume

**Found by.** An independent fault test.

**How it showed.** Freeing the documented 8 MiB did not end the pause.

**Cause.** The reserve grows from 6 to 16 MiB when a second segment is used. Ticks then stopped with under 8 MiB free, and one further segment did not reach 16.

**Fix.** The larger reserve counts only once it has been free.

**Cost.** Such a node stops its ticks with 6 MiB of free WAL instead of 8. If it restarts before space is freed, it needs the 16 MiB.

**Test.** `Wal.OneFurtherSegmentEndsTheUseOfTheReserveDuringTheSecondSegment`.
