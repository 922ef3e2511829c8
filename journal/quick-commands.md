# A command in a second

## The problem

`balance` took 2.0 s and `transfer` 2.7, of which the ledger's part is 0.01 and 0.15. `pay` of one row took 3.6 s. A log of class initialisations, with times and threads, showed where the rest went.

## What was tried

These are single runs on a machine with other work, so read the ratios. [The manual](../docs/performance.md) has the figures from a quiet one.

| Step | `transfer` | What it removed |
|---|---:|---|
| Before | 2.7 s | |
| Java's ahead-of-time cache, and native code that is unpacked once | 1.6 | Loading, verifying and linking the classes |
| Only the named command's options are read, and three libraries load side by side | 1.25 | 0.45 s of picocli's reflection over all commands. Protobuf, Netty and the signature provider leave the main thread. The two were not timed apart |
| A cast in `NativeEd25519`, and Jackson preloaded | 0.9 to 1.05 | The cache links every class before `main`, and the verifier loaded the provider to check one return type. That checked its jar's signature: 0.1 s |

`pay` of one row went to 1.3 s. What is left is the JVM's own start with the cache (0.15 s), picocli, whose class files are too old for the cache (0.25), genesis (0.15), a TLS key (0.1) and the handshakes.

## Where the cache comes from

| Option | Why not |
|---|---|
| In every build | Training takes 20 s, and developers build often |
| Recorded by a command's first use | It adds 10 s, and the JVM's messages, to a payment. A release is read-only |
| Trained on the user's ledger | It could only read, so paying would stay cold |
| **By the first `up`, on a small network inside one process; a release is built with an `up`** | Chosen |

The cache holds no machine code, so it does not depend on the processor. Java ignores it if a jar's time has changed, and a command then takes 1.7 s.

## A large `pay`, and the key cache

`pay` of 100,000 rows spent about half of its main thread on HMACs and look-ups for the rows and their pairs, before it sent anything. Those now run on all cores.

Seven threads that write sorted pages of 4,096 keys into the cache reached 530,000 keys a second. RocksDB made each wait for its whole group of writers. With `unordered_write` they reached 1,240,000,
and with insertion hints too 1,350,000. A flush still waits for writes in progress, so the cursor never gets ahead of its keys.
