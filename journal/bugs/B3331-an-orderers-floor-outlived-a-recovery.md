# B3331: an orderer's pruning floor outlived a forced recovery

**Fixed.** Found by reading the code, by a model, as the counterpart of the holders' floor in [B3241](B3241-a-forced-recovery-stranded-history.md), and then shown in the simulator.

**How it showed.** An orderer had pruned beyond the base of a later forced recovery, and came back with its disk. It still counted all heights below its floor as pruned. So it did not fetch the new chain's blocks there, which no holder had read back.

**Cause.** Nothing lowered an orderer's floor.

**Fix.** An orderer whose floor lies above the opening block that ends its epoch counts the pruned blocks as missing, and learns its floor again from the holders, as a wiped one does.
Lowering the floor only to the base would save that relearning, but would need a second way to change a floor, for a case that is rare.

**Cost.** Such an orderer is `refilling` until it has the holders' notices and the blocks above their floor.

**Tests.** `GivenUpPacksTest.anOrdererThatHadPrunedAboveTheBaseComesBackWithItsDisk`, and the planted bug `orderers-floor-outlives-a-recovery`.
