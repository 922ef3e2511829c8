# B3152: on a crowded machine, `verified` waited for gaps that were not its history

**Fixed** before any release. Found by the chaos seed 70003066 on `7d555eddc`, and caused by the fix of [B3150](B3150-holders-replaced-before-packing.md). Nothing was lost, and the holder was `ready`.

In a ledger that prunes, a restarted holder needed the packs below the height that it had reached when its gaps were filled. A crowded holder fills gaps only every 30 s, and a volume with a gap cannot close.
So a disperser that kept causing gaps cost it a second such wait, and it was not verified within the simulator's 60 s.

It now needs the packs below the height at which its history ends, whose gaps it has filled by then. That height is still above all that it can have lost.

The seed passes with that alone, and `ChaosRunTest` keeps it. There is no scenario of its own.
