# B2153: a chaos run failed on its own amendment, which was refused as `unsafe-layer`

A fault of the simulator, found by seed 70102339, and 70200303 of the size `between`. Fixed.

It has the symptom of [B1297](B1297-a-recovery-that-no-member-would-sign.md), whose fix and test had not been released. The two seeds were not traced.
