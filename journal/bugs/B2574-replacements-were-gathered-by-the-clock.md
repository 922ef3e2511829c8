# B2574: the benchmark split one amendment in two on a busy machine

**Fixed.** Found when `BenchIT.nodesThatAreReplacedAtOneTimeShareAnAmendment` failed in a whole run of the tests.

Replacements that are due together begin on different threads, and were gathered for 200 ms. One thread was later than that, and its node got an amendment of its own.

The gathering now also waits until every replacement whose time has come has been requested. The test is unchanged, and failed only that once.
