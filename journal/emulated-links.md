# Emulated links

## The problem

On one machine every link was instant and endless, so the failures that three sites showed could not be seen without hiring them.
`bench` needed a round trip and a rate for each of 104 nodes and 45 members, with no privilege, on a kernel that may lack netem.

## The options

Only the last was built. The others were ruled out by reasoning.

| | |
|---|---|
| Namespaces and queueing disciplines | They need privilege, and the members share one process. |
| A proxy for each host | It doubles the sockets and the system calls, which are already a quarter of a node's time. |
| Wrapping the `Network` port | It would hold messages above the real outboxes, which would then never fill. |
| A handler between TLS and the socket | The outboxes, TLS and the sockets stay real. Production code gains one hook. |

The sender's process applies its rate and its delay, and the receiver's applies its own rate. A slow receiver stops reading, and real TCP
carries that back to the sender, which is why the socket buffers are pinned. A node learns its conditions from one mapped word, so it
makes no system call for them. [The benchmark's page](../docs/bench.md#links) lists what is not emulated.

**A wrong guess.** The first version completed a write only while Netty called the channel writable. Netty counts what TLS has
taken until that very write completes, so every write over 64 KB waited for itself. `EmulatedLinkTest` found it.

## No privilege

A starting node used to run at idle priority for 30 s, which needs `CAP_SYS_NICE`. Benchmarks run as root had that, and the shipped
unit does not, so it is gone. Lowering a priority needs no privilege, but raising it again does. `disperser:0-18` also
[spared the clients' stand-ins](replaced-tests.md), and no longer does. A benchmark's nodes share its session, so Linux treats all
their threads alike and nothing is favoured.
