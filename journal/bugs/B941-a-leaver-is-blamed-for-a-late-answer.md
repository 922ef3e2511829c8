# B941: a leaver is blamed for a late answer

Fixed, and never released. Found by chaos seed 215. It cost a false warning, and no evidence.

An orderer was asked for history while it had its seat, read it in the background, and sent it as a leaver. Links admit a leaver's stored data, but the receiver had no case for it, and blamed the sender.
Executors had the same gap for chunks and attestations, and holders for what a leaving orderer sent. So there is one rule, `Monitor.unexpected`, which blames no leaver. One that sends false data is still blamed.

The test is `BoundaryFaultTest.aLeaverIsNotBlamedForAnAnswerThatItBeganWhileSeated`.
