# B1100: the lie `uncertified` crashed its teller at an opening block

Fixed, in the tests' own code. Asked for an opening block, the liar tried to give it false batches, and threw. The simulator took that for a crash, as with [B940](B940-a-liar-that-crashes-after-the-first-epoch.md),
so `OpeningBlockTest` passed with one liar fewer.

A process that throws, or stops on its data, now fails the run even if it is faulty. Only a faulty node whose disk the test has tampered with may stop. `DyingLiarTest` shows both.
