# Access to the gateway

One token could spend everything, reading needed none, there was no TLS and no record of callers, and one caller could fill any
kind of request or all the connections. We knew from trying it as a bank's integrator would. The options that were not chosen
were judged by argument, and not built.

## Tokens

| Option | Why not, or why |
|---|---|
| Signed tokens that carry their limits, such as JWTs | Revoking needs a list anyway, and one gateway has nobody else to convince |
| Rows in the journal, managed through routes | Only one process can open the journal, so nothing could be revoked while the gateway was stopped or swamped. It would also put the power to make tokens on the network |
| A file for each token, read at every request | Chosen. The token names its file, so there is no cache, watcher or timer, and a revocation needs no running gateway |

Tokens die with the journal, as the first one always did: a new journal would take an old caller's retry for a new payment.

**Idempotency keys are shared by all tokens.** Keys for each token would stop one caller from using up another's. But a caller whose token
is replaced in the middle of a retry would then pay twice, and that is the worse failure.

## Limits

The obvious rule for a draft is to check only the operations for which the gateway's keys seem to sign. It is unsafe. A signature covers the
whole body, one key can govern many accounts, and the caller supplies the proofs of who has which keys. Fresh proofs would not cure it, since
a draft can run later, after a rekeying. So every operation must be within the limits, and the check uses only what never changes. The price is that a
token which trades must name the other party's account.

A ceiling is for a whole request. One for each transfer would mean nothing, since a bulk has 10,000. One for a day would bound a thief, but
needs durable totals, and a rule for refusals and for drafts that are signed and never sent. That is not built, and the manual says so.

## The log

One file for everything would let a caller with no token fill the journal's disk, or, if it were bounded, push the evidence out. Measured: a flood
with a false token wrote 47 MB in 12 s. So requests go to a bounded file for each caller. Signatures go to files that are never cut, which grow more slowly
than the journal does, except for routes' signatures. Those have [an allowance](bugs/B53-route-token-fills-disk.md). A signature's line is synced before the journal's record, so a kill can leave a line for something that was never sent, but
never the reverse.

## Sharing

A fixed quota for each token needs a number from the operator, and wastes places. We use the dynamic threshold of shared-buffer switches (Choudhury
and Hahne, 1998): a caller may hold up to a multiple of what is still free. With a multiple of two, and half as many places again as before, a caller
alone has what it always had.

At the limit of connections the server used to stop accepting, and close those idle for a second, so a program that kept reconnecting kept others out.
A limit for each address does nothing on loopback or behind a proxy. Now the largest holder of idle connections loses its oldest, which needs no timer.

A wrong guess: that this protects any newcomer. One from the flooder's own address cannot be told from the flood until its request is read. The first
version of the test, with room for 8 connections, showed it: see [replaced tests](replaced-tests.md#a-flood-of-connections).

## Measured

`./granary up && scripts/gateway-crowd`: one caller pays ten times a second, on a new connection each time and with no retry, while another floods from the same
address. It is one run of 10 s for each line. The 4/4/4 network, the gateway and the flooder shared six cores, on a machine with a load average of 45 to 70, so the times are rough.

| The flood | Settled | Median | Longest | The flooder got, in 12 s |
|---|---|---|---|---|
| None, from a cold start | 100 of 100 | 90 ms | 435 ms | |
| Reads, on 1,000 connections | 100 of 100 | 304 ms | 731 ms | 33,313 answers, and 92,323 times 429 |
| Payments, on 1,000 | 100 of 100 | 324 ms | 563 ms | 17,229 settled, and 116,701 times 429 |
| Bulks of 2,000, on 16 | 100 of 100 | 343 ms | 615 ms | 185 settled, and 5,961 times 429 |
| A false token, on 1,000 | 100 of 100 | 115 ms | 152 ms | 217,431 times 401 |
| Requests that never end, on 6,000 | 100 of 100 | 42 ms | 92 ms | 47,608 connections closed |

### With the attacks on memory, routes, look-ups and the disk

On d7e6fb9b, `scripts/gateway-crowd` passed among 2,000,000 accounts, and all 2,606 of the modest caller's payments settled.

On 3a57ab90, `scripts/gateway-crowd` passed with its usual 10 s for each of 23 floods, among 2,000,000 accounts, at a load of 8 to 25. The modest caller was always served: payments within 2.6 s, files within 3.4, look-ups within 1.6 and `/ready` within 1.1.
The rest of this section is of an earlier run.

`scripts/gateway-crowd --seconds 6` ran against a 4/4/4 network of 2,000,000 accounts, all of which the gateway remembered in its heap of 1 GiB. The machine's load average was 40 to 120 on 32 cores.
The budget of memory was then 448 MiB, with nothing kept for small requests.

| The flood | Payments | Median | Longest | Files | Look-ups | `/ready` said 200 |
|---|---|---|---|---|---|---|
| Nothing | 60 of 60 | 143 ms | 247 ms | 4 of 4 | 6 of 6 | 6 of 6, within 44 ms |
| Reads | 60 of 60 | 3,057 ms | 4,448 ms | 1 of 1 | 6 of 6 | 6 of 6, within 2,966 ms |
| Payments | 60 of 60 | 617 ms | 1,190 ms | 4 of 4 | 6 of 6 | 6 of 6, within 99 ms |
| Bulks | 60 of 60 | 1,561 ms | 2,509 ms | 2 of 2 | 6 of 6 | 6 of 6, within 71 ms |
| A bad token | 60 of 60 | 333 ms | 481 ms | 3 of 3 | 6 of 6 | 6 of 6, within 73 ms |
| Connections | 60 of 60 | 260 ms | 387 ms | 4 of 4 | 6 of 6 | 6 of 6, within 19 ms |
| Statements | 60 of 60 | 4,147 ms | 6,067 ms | 1 of 1 | 6 of 6 | 6 of 6, within 3,335 ms |
| Stalled bodies | 60 of 60 | 248 ms | 347 ms | 5 of 5 | 6 of 6 | 6 of 6, within 19 ms |
| Large trees | 60 of 60 | 2,125 ms | 4,427 ms | 1 of 1 | 6 of 6 | 6 of 6, within 1,693 ms |
| The largest bulks | 58 of 60 | 2,723 ms | 3,889 ms | 2 of 2 | 6 of 6 | 6 of 6, within 80 ms |
| Files of many elements | 60 of 60 | 371 ms | 743 ms | 4 of 4 | 6 of 6 | 6 of 6, within 11 ms |
| Long attributes | 60 of 60 | 203 ms | 302 ms | 5 of 5 | 6 of 6 | 6 of 6, within 12 ms |
| A silent route | 60 of 60 | 344 ms | 465 ms | 4 of 4 | 6 of 6 | 6 of 6, within 128 ms |
| Look-ups | 60 of 60 | 162 ms | 268 ms | 5 of 5 | 6 of 6 | 6 of 6, within 7 ms |
| Another site's page | 60 of 60 | 168 ms | 177 ms | 5 of 5 | 6 of 6 | 6 of 6, within 3 ms |
| Unpaid signatures | 60 of 60 | 158 ms | 182 ms | 5 of 5 | 6 of 6 | 6 of 6, within 6 ms |

The gateway lived, and the balance agreed. No full collection left more than 321 MiB. Another site's page had nothing signed, and unpaid signatures left 980,226 bytes in the log.
**The run failed,** because three callers' largest bulks left no memory for two payments, which got 429.

The budget was then made 512 MiB, with 24 MiB kept for small requests, and the statements, the large trees, the largest bulks and the files of many elements were run again. The modest caller was always served,
and no full collection left more than 376 MiB. **That run failed too:** under the large trees `/ready` said 200, but took up to 7.2 s. That is [B261](bugs/B261-large-trees-stall-the-probe.md).

In an earlier run, three tokens that each kept sending two files to the silent route held all six places for files, and the modest caller's got 429. That is [B311](bugs/B311-three-tokens-hold-every-place.md). The script had only a smaller flood for a while, and now has both.

### With a queue for newcomers, and a pause before each refusal

After [B310](bugs/B310-one-caller-holds-a-route.md), B311 and [B312](bugs/B312-refusals-take-the-processors.md), the whole script was run once, with its usual 10 s for each flood, against a new network of the same size. The load average was 60 to 90.

| The flood | Payments | Median | Longest | Files | Look-ups | `/ready` said 200 |
|---|---|---|---|---|---|---|
| Nothing | 100 of 100 | 438 ms | 2,012 ms | 1 of 1 | 10 of 10 | 10 of 10, within 150 ms |
| Reads | 100 of 100 | 7,172 ms | 10,386 ms | 1 of 1 | 10 of 10 | 10 of 10, within 4,157 ms |
| Payments | 100 of 100 | 7,806 ms | 12,638 ms | 1 of 1 | 10 of 10 | 10 of 10, within 4,591 ms |
| Bulks | 100 of 100 | 2,315 ms | 3,486 ms | 2 of 2 | 10 of 10 | 10 of 10, within 1,010 ms |
| A bad token | 100 of 100 | 515 ms | 891 ms | 4 of 4 | 10 of 10 | 10 of 10, within 289 ms |
| Connections | 100 of 100 | 350 ms | 564 ms | 5 of 5 | 10 of 10 | 10 of 10, within 59 ms |
| Statements | 100 of 100 | 5,089 ms | 8,600 ms | 1 of 1 | 10 of 10 | 10 of 10, within 4,342 ms |
| Stalled bodies | 100 of 100 | 2,942 ms | 5,234 ms | 2 of 2 | 10 of 10 | 10 of 10, within 2,637 ms |
| Large trees | 100 of 100 | 496 ms | 1,637 ms | 3 of 3 | 10 of 10 | 10 of 10, within 293 ms |
| The largest bulks | 100 of 100 | 2,124 ms | 4,105 ms | 2 of 2 | 10 of 10 | 10 of 10, within 566 ms |
| Files of many elements | 100 of 100 | 361 ms | 807 ms | 4 of 4 | 10 of 10 | 10 of 10, within 205 ms |
| Long attributes | 100 of 100 | 285 ms | 456 ms | 5 of 5 | 10 of 10 | 10 of 10, within 123 ms |
| A silent route | 100 of 100 | 469 ms | 1,046 ms | 2 of 2 | 10 of 10 | 10 of 10, within 685 ms |
| A silent route and three tokens | 100 of 100 | 617 ms | 1,393 ms | 3 of 3 | 10 of 10 | 10 of 10, within 1,132 ms |
| Files from three tokens | 100 of 100 | 285 ms | 463 ms | 2 of 2 | 10 of 10 | 10 of 10, within 119 ms |
| Look-ups | 100 of 100 | 294 ms | 589 ms | 5 of 5 | 10 of 10 | 10 of 10, within 52 ms |
| Another site's page | 100 of 100 | 262 ms | 517 ms | 5 of 5 | 10 of 10 | 10 of 10, within 79 ms |
| Unpaid signatures | 100 of 100 | 312 ms | 435 ms | 5 of 5 | 10 of 10 | 10 of 10, within 73 ms |

**The run passed.** All 1,853 payments agreed with the balance. Under the floods of reads, payments and statements `/ready` came within a second of its limit, so a machine that is busier still could make it miss.

### With the limits on strangers

After [B326](bugs/B326-ready-is-late-beside-strangers.md) the script gained five floods, and was run once in the same way. The load average was 75 to 135.

| The flood | Payments | Median | Longest | Files | Look-ups | `/ready` said 200 |
|---|---|---|---|---|---|---|
| Nothing | 100 of 100 | 307 ms | 605 ms | 2 of 2 | 10 of 10 | 10 of 10, within 302 ms |
| Reads | 100 of 100 | 2,541 ms | 6,533 ms | 2 of 2 | 10 of 10 | 10 of 10, within 1,893 ms |
| Payments | 100 of 100 | 1,992 ms | 4,489 ms | 3 of 3 | 10 of 10 | 10 of 10, within 1,023 ms |
| Bulks | 100 of 100 | 1,094 ms | 2,223 ms | 3 of 3 | 10 of 10 | 10 of 10, within 790 ms |
| A bad token | 100 of 100 | 308 ms | 541 ms | 5 of 5 | 10 of 10 | 10 of 10, within 48 ms |
| Connections | 100 of 100 | 307 ms | 468 ms | 6 of 6 | 10 of 10 | 10 of 10, within 82 ms |
| Strangers that read nothing | 100 of 100 | 159 ms | 340 ms | 6 of 6 | 10 of 10 | 10 of 10, within 34 ms |
| Strangers that read it all | 100 of 100 | 190 ms | 315 ms | 6 of 6 | 10 of 10 | 10 of 10, within 142 ms |
| A token that reads nothing | 100 of 100 | 455 ms | 1,196 ms | 3 of 3 | 10 of 10 | 10 of 10, within 378 ms |
| Probes beside reads | 100 of 100 | 613 ms | 2,057 ms | 4 of 4 | 10 of 10 | 10 of 10, within 972 ms |
| Mistakes | 100 of 100 | 328 ms | 702 ms | 4 of 4 | 10 of 10 | 10 of 10, within 152 ms |
| Statements | 100 of 100 | 8,395 ms | 10,952 ms | 1 of 1 | 10 of 10 | 10 of 10, within 3,630 ms |
| Stalled bodies | 100 of 100 | 8,263 ms | 13,154 ms | 1 of 1 | 10 of 10 | 9 of 10, within 4,029 ms |
| Large trees | 100 of 100 | 464 ms | 4,185 ms | 4 of 4 | 10 of 10 | 10 of 10, within 3,562 ms |
| Small trees | 100 of 100 | 1,385 ms | 9,530 ms | 3 of 3 | 10 of 10 | 10 of 10, within 1,235 ms |
| The largest bulks | 100 of 100 | 890 ms | 2,845 ms | 4 of 4 | 10 of 10 | 10 of 10, within 282 ms |
| Files of many elements | 100 of 100 | 319 ms | 751 ms | 5 of 5 | 10 of 10 | 10 of 10, within 228 ms |
| Long attributes | 100 of 100 | 316 ms | 1,255 ms | 6 of 6 | 10 of 10 | 10 of 10, within 115 ms |
| A silent route | 100 of 100 | 392 ms | 817 ms | 4 of 4 | 10 of 10 | 10 of 10, within 449 ms |
| A silent route and three tokens | 100 of 100 | 245 ms | 1,340 ms | 5 of 5 | 10 of 10 | 10 of 10, within 715 ms |
| Files from three tokens | 100 of 100 | 157 ms | 266 ms | 5 of 5 | 10 of 10 | 10 of 10, within 17 ms |
| Look-ups | 100 of 100 | 230 ms | 356 ms | 7 of 7 | 10 of 10 | 10 of 10, within 27 ms |
| Another site's page | 100 of 100 | 227 ms | 389 ms | 6 of 6 | 10 of 10 | 10 of 10, within 60 ms |
| Unpaid signatures | 100 of 100 | 184 ms | 312 ms | 6 of 6 | 10 of 10 | 10 of 10, within 54 ms |

The gateway lived, with one full collection. All 2,501 payments agreed with the balance, and every probe was answered within 5 s.
**The run failed,** because one probe got 503. That answer was true: the gateway's log shows that no probe had a proof for 5 s. It was still at work on the statements of the flood before, which took up to 50 s though their callers had gone.
So several tokens that ask for the longest statements can make a starved gateway unready for a moment. The run was not repeated, and nothing shows whether a gateway with processors of its own would do the same.

## The limits in 0.5.0

| Kind of request | At once | For one caller alone | Largest body |
|---|---|---|---|
| Bulks with a short `Content-Length`; others | 768; 12 | 512; 8 | 64 KiB; 4 MiB |
| Payment files | 8 | 6 | 160 MiB |
| Transfers and operations | 6,144 | 4,096 | 64 KiB |
| Operations with a longer `Content-Length`, as a large clearing has | 24 | 16 | 256 KiB |
| Signing for a route | 96 | 64 | 2 MiB |
| Signing or cancelling a draft | 24 | 16 | 1 MiB and the handovers |
| Drafts, and apart their sending; signed transactions | 48; 1,536 | 32; 1,024 | 1 MiB and the handovers; 72 KiB |
| Reads | 768 | 512 | |
| Pages and lists; streams; statements and payees' receipts; the console | 48; 96; 6; 96 | 32; 64; 4; 64 | |

A caller may start another request of a kind only while it has fewer in progress than twice the number of free slots, so no one caller can use them up. Otherwise the request waits in its caller's own queue,
for up to half its `wait`. It gets 429 then, or once that queue has stood still for a second while the caller has any in progress, and may be sent again as it is. All callers without a token count as one.

| Also shared | Limit |
|---|---|
| Memory | 512 MiB for all requests, each charged [the most that it can take](../clients/gateway/src/main/java/granary/gateway/http/MemoryCosts.java). One caller can have two or three of the largest in progress. A bulk that finds none queues likewise, and a stream falls behind |
| Look-ups of outcomes, and signed transactions | 8,192. One that ends without an outcome keeps its place until the id's window closes |
| Waiting for a route's owner | Half of a kind's slots, shared among the owners and then their callers |
| The end of the disk | Below 2 GiB free, a caller that has had more stored since the start than is left gets `over-quota`. A file system that tells no size has no such reserve |
| Routes' payments that do not run | 960 KiB of log for each token in five minutes, or about 3,000 single payments, and then `over-quota`. Payments that run earn their lines back twice, up to 4 MiB |
| Queues | 3,072 requests, shared as slots are |
| Connections | 12,288. For a new one, the token or address with the most idle ones loses its oldest |
| Requests with no valid token | 200 a second, with 1,024 waiting and 16 on each connection. Probes, preflights and open reading are exempt |
