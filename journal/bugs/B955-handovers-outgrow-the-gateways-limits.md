# B955: handovers outgrew the gateway's limits

Fixed, and never released. Found by reading, after a receipt of the ninth epoch proved to take 159 kB, where one of the first took 2.7 kB.

Every receipt and draft carries all the handovers, about 28 kB of text for each epoch of the standard network.
The gateway did not charge that to its memory budget, so 3,072 payments at once could have filled its heap after a handful of epochs.
After about 37 it would have refused its own drafts, which were limited to 1 MiB.

Each request is now charged for the handovers before it is served, and a draft may be longer by them. `RoomForHandoversTest` tests both.
The answers still grow: see [the attempts](../attempts-on-epochs.md#left-as-it-is).
