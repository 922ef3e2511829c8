# B951: a member could read and sign a charter for an epoch that had begun

Fixed, and never released. Found by reading.

`charter read` and `charter sign` took the present epoch from the handovers in the draft. A drafter who left some out had the charter compared with an ended epoch's.
It then seemed to change little, though it seated every retired key again. Nodes refuse such a charter. But with retired nodes' keys it makes a rival handover, for anybody who lacks the true one.

Both commands now add the handovers of the file `directory` beside genesis, and refuse the draft as `stale`. `scripts/check-epochs` tests that.
A machine without that file still depends on the signer, who is told the epoch's number.
