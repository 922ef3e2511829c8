# B1297: a chaos run drafted a recovery that no member would sign

A fault of the simulator. Fixed.

Seed 619 of the size `between` failed once with `unsafe-layer`. It has six orderers and five members, so genesis gives one member two seats where f is 1.
Once a charter has expelled one of the two, no later charter may give it back. But the recovery after a fork filled every seat, without the check that other simulated charters get, and the nodes rightly refused it.
The seed fails so at `77c92048` and `05e40f24`, and passes at the latter with only this fix added. By `d3eb0ffc` unrelated changes had moved its schedule, so it passed long before the fix.

The seat now stays vacant if filling it would be refused.

Test: `ForkStormTest`.
