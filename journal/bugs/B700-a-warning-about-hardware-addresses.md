# B700: a needless warning where no interface has a hardware address

`WatchingIT` failed when the tests first ran with only a loopback interface. Every node and command printed Netty's `Failed to find a usable hardware address`,
as it would in a container with no network of its own, or with only a tunnel.

Netty wants the address only to name channels, and random bytes do as well. `DefaultLogging` now leaves that warning out.
`WatchingIT.whileAllIsWellTheLogsSayOnlyThatNodesStartedAndHowTheyAre` guards it, unchanged, wherever `granary test` gives it a loopback of its own.
