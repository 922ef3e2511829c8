# B2216: feeds ended in a halt

Suspected from reading, and shown by independent testing of the clients, by a model.

In a halt of 90 s, TypeScript's `follow` threw, though it is to run until its signal aborts. A reconnection to the gateway's stream got 503, after which a standard `EventSource` never tries again.

`follow` passed on the timeout of each page. It now asks again, and throws only for a lie, or for a refusal that asking again cannot change. So it no longer tells its caller of an outage.
The stream is mended with B2050.

Test: the last of `client.test.ts`, which failed before.
