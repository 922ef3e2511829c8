# Proxies, names and the release

Records under faults showed no loss, but the product failed in its surroundings: [B2701](bugs/B2701-release-lacked-a-module.md), [B2704](bugs/B2704-crowded-out-gateway-said-ready.md),
[B2706](bugs/B2706-dead-links-behind-a-proxy.md) and [B2707](bugs/B2707-ready-but-unreachable.md). The options that lost below were weighed by reading, and not built.

## The release

| The runtime's modules | Verdict |
|---|---|
| A list kept by hand | It lacked `java.net.http` for a whole release |
| What `jdeps` finds | It finds 15 modules, but no charsets, locales, PKCS#11 or Kerberos login, which are loaded as services |
| That, with `jlink --bind-services` | It brings in the compiler and other tools, which are services too, and misses what is loaded by name |
| What `jdeps` finds, and all else but the developers' tools | **Chosen.** A new use of the JDK needs no change. The runtime has 161 MB, and the archive 218 MB |

Running the guides a second time against the archive would have added about a quarter of an hour on one set of cores. So they run against it *instead*, whenever it is built.
The archive is the first part of the run, and other parts fill the cores meanwhile. The tutorial needs `granary java`, and the runbook for upgrades builds a release of its own, so those two stay on the checkout.

## Links that prove that they live

A full network has 5,356 links between nodes, and 73 more for each client. Their idle cost matters, and a busy or paused peer must not lose its links.

| Option | Verdict |
|---|---|
| A heartbeat on every link | Every 5 s, that is over 3,000 frames a second on one machine with 45 clients |
| Ping a silent link with `StateRequest`, which 0.4.0 answers | It needs no new frame. But a ping waits behind up to 4 MiB on a slow link, and is not read under back-pressure, so live links would be dropped |
| Whoever receives something answers within 6 s, with anything | **Chosen.** It works on bytes, so queues do not matter, and an end that has stopped reading still answers |

A link that is busy both ways carries no signal. One that is busy one way carries a five-byte frame every 6 s, and an idle one a ping and its answer every two minutes, which also keeps proxies from closing it.
One timer serves all of a node's links, and time is counted in its ticks, so a node that was paused blames nobody.

The signals are not messages, since 0.4.0 would blame their sender. The ends agree on them by a second name in ALPN, and fall back to the old name.

## Knowing that others reach a node

| Evidence | Verdict |
|---|---|
| The node dials its own name | It passes with 127.0.1.1, and fails behind a NAT that does not loop back |
| It has a link that a peer dialed | The first orderer dials all its peers, and so never has one. An old link also outlives a change of name or firewall |
| Another member's node has connected lately, or calls back when asked | **Chosen** |

A call is a handshake under a third name in ALPN, so it replaces no link. It costs each node one handshake a minute. A node of the same member does not count, since it may share the machine.
A node judges only while more than f nodes of some layer could call, so neither a liar nor a rolling upgrade keeps it from being ready.
An unreached node reports `catching-up` with the reason, since 0.4.0 could not decode a new state. It goes on working, because the links that it dialed do.

## A member's connections

Silence did not tell a client that had gone from one that was idle. Having clients speak every few seconds would have cost as much as a heartbeat. A node now pings only when the member's places are all taken.
The price is that a newcomer waits 10 s for a dead connection's place, where it had one at once. But dead connections now also end by themselves, within 144 s.

Keeping idle links is not enough, since links end when a node restarts, and after 6 to 12 hours. So places are also shared between processes, which a node knows by their certificates.
Equal shares would let 64 processes with one link each take a gateway's second link. So only a process with over eight gives one up.

A refusal is told by TLS's `close_notify`, which no link sends otherwise. A frame could be overtaken by the end of its connection, since frames wait for their turn.
