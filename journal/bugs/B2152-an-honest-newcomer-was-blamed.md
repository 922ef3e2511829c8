# B2152: orderers blamed an honest newcomer

Found by chaos runs: seeds 70100529, 70101295 and 70101567. Fixed.

The one trace that was read shows a newcomer's `BlockRequest`, so this is [B1298](B1298-a-newcomer-that-asks-like-a-voter.md), whose fix had not been released. Its test fails without the fix.
