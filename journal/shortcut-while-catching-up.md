# The shortcut while executors catch up

A shared disperser's lane has no reservation, and draws on the spare. A leader opened the spare only as far as the ninth fastest executor had run.
In the drill's restarts five or more executors are loading or catching up for most of the time. Echoes and seals go on meanwhile, but the spare closed two seconds after the fifth had left.
Every member then had to use its own lane, however patient its client was. This was found by reading, and was not timed by itself.

| Option | Result |
|---|---|
| Shared lanes always go by what five executors have said for a second, as reserved batches do | Four liars could then flatter a leader into a block that the voters refuse, while eight honest executors were only a second behind. `BackPressureTest` failed on that |
| **They do so only while the ninth is more than eight blocks behind even that** | Kept. Liars gain a failed view only while eight honest executors are really out, as they could with reserved batches |

Traffic beyond the reservations still goes by the ninth executor, so that it cannot keep the others from catching up. After a failed view the leader is as cautious as before, so a dead leader then costs an empty block too.
