# B2334: a charter gave an orderer a heap beyond its machine, and `status` advised a useless restart

**Fixed.** Found by reading the code, by a model, and then shown by a test. It was not shown on real processes.

With a charter for a million a second, even a pending or lapsed one, an orderer or storage node on a machine of 2 GiB was started with a heap of 3,657 MiB that could grow to 14,628. An executor said that it must be restarted with a larger heap, even where no restart could give that.

**Cause.** `JvmOptions` scaled those heaps by the capacity alone. The advice did not mention the machine.

**Fix.** Those heaps grow only up to three quarters of the machine, and are never below the standard sizes. The advice names the memory that the machine needs.

**Cost.** None at the standard capacity. As before, only executors check their heaps before they sign *ready*.

**Test.** `OrdererHeapTest` and `CapacityChangeTest.aCharterWaitsUntilTheExecutorsHaveTheHeapForIt` failed without the fix. They check the options and the words.
