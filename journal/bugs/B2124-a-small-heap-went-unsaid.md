# B2124: an executor entered an epoch with too small a heap, and nothing said so

Found by independent testing of epochs and recovery, by a model. Fixed.

A charter that raises the capacity is enacted once a quorum of executors has the heap for it. The others judged their heaps only for a pending charter and at a start, so `status` stopped naming them.

An executor now compares its heap with the present epoch's need in every status, and warns in its log on entering. It stays `ready`: it still votes and answers rightly, and stopping it would use up the layer's margin.

Test: `CapacityChangeTest.anExecutorThatTheCharterDidNotWaitForGoesOnSayingThatItsHeapIsTooSmall`, which fails without the fix.
