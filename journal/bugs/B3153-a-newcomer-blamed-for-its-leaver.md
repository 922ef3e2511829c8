# B3153: a newcomer was blamed for its leaver's false shard

**Fixed** before any release. Found by the chaos seed 70005705 on `7d555eddc`. Nothing was lost, and no evidence was kept.

A read of a stripe got a spoiled shard from a faulty holder, and ended ten seconds later, in the next epoch. It then blamed that seat, which an honest node had taken, and so would have asked it last for ten seconds.
A read that spans two epochs now judges nobody.

The seed passes with that, and `ChaosRunTest` keeps it. There is no scenario of its own.
