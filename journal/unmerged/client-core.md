# The client core: additions

> This entry describes code that was not merged. Its figures, names and fixes do not apply to any release.

## A resend behind a later command

A review found that the resend could break the order of submission. The leader refuses x and saves y, the refusal is lost
with the connection, and the next epoch lists only y. The client then sent x again, so an old "drive" could replace a newer
"stop". A test even expected that. Such a command is now refused. The rule compares target ticks, because a scheduled command
is saved at once and can pass an earlier one without any refusal.

## Timers

A student's earliest deadline, the detection of silence, recedes with every frame. Keeping the earlier timer made a frame cheap,
but the timer then fired 24 to 30 times per second without effect, and each time woke the process.

| Driver | Change | Before | After |
|---|---|---|---|
| Native, in the benchmark's generators at a quarter of `class_period` | Deadlines in one array, scanned when the earliest is due; one poll per read | 14,000 `timerfd_settime` and 12,400 context switches per second; 14.2% of samples in the client | 5,800 and 10,900; 12.3% |
| Python, one student, two runs | The timer moves when it could precede the next frame | 90 wake-ups and 30 ms of CPU per second | 61 and 21 to 24 ms |

TypeScript has the same change, unmeasured. What remains in the native client is mostly the first cache miss on each object.
