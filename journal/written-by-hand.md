# What is written by hand, and why

Anything that is not this ledger's own idea should come from [a library](../docs/libraries.md). These are the exceptions.

| What | Where | Why no library does it | What checks it |
|---|---|---|---|
| Reed-Solomon coding | `protocol.erasure` | Java's libraries reached 45 MB/s, which is most of a core on every executor. Ours reaches 663 ([journal](erasure-code.md)) | Vectors made by ISA-L |
| Batch verification of Ed25519 | `protocol.curve` | One check at a time would take the whole machine in a burst ([journal](batch-verification.md)) | Fuzzing against two libraries, which also judge every batch that fails |
| Padding for SHA-256, around the JDK's compression function | `Sha256Group` | A `MessageDigest` hashes one input at a time, and takes nearly twice as long for a short one ([journal](hashing-in-groups.md)) | Tests against `MessageDigest` at every length up to 2,300 bytes |
| The layout of what is signed or hashed | `protocol.codec` | A signed value must have exactly one encoding, which Protocol Buffers do not promise | Golden vectors, a second reader in TypeScript, and fuzzing |
| Merkle trees, in the shape of RFC 6962 | `MerkleTree`, `execution.ledger` | Their proofs are part of the ledger's formats, and the executors update them in place | The simulator's model, which hashes for itself |
| Token buckets and fair queues | `protocol.limit` | A layer may use no clock, thread or floating point of its own, and it charges work after doing it ([journal](metering.md)). `TokenBucket` is the only rate limiter | Unit tests and the flooding scenarios |
| The hash table of ids | `LongHashTable` | Members choose the keys, so the hash must be secret, and millions of rows must cost no objects ([journal](id-window.md)) | The simulator's model |
| UUIDv7 | `TransactionId` | Its time and random bits must come from the ports | Golden vectors |
| Noticing that a store has lost a write | `runtime.disk` | RocksDB takes a log or a list of files that ends early for a crash, and goes on without the rest ([journal](bugs/B4-hole-in-the-store.md)) | `DamageSweepTest`, `PowerCutTest` |
| Passing a proven link's bytes through the TLS engine | `TlsRecords` | Netty's handler and its four pooled buffers cost more than the encryption and the socket ([journal](link-records.md)). It still runs every handshake | `TlsRecordsTest`, with random cuts and damage, against that handler |
| Cutting a stream into frames | `FrameReader` | A frame's bytes count against its sender's memory limit as they arrive | Fuzzing |
| Reading the logs, blob files and unindexed tables of a damaged database | `SoundRows`, `UnindexedRows` | The Java library of RocksDB reads them only through a database that opens ([journal](salvage.md)) | `DatabaseSalvageTest`, on files that RocksDB wrote |
| Counters and histograms in memory | `runtime.monitor` | A registry would take most of a storage node's spare memory ([journal](metrics.md)) | `promtool`, on every page |
| Writing and checking statements as CSV | `client.file` | The client keeps its dependencies few, and each cell is also made safe for spreadsheets | Golden vectors, shared with TypeScript |
| Writing `camt.053` | `Camt053` | JAXB took 90 µs an entry, half of a long statement's time ([journal](ways-in.md)) | Prowide's schema, in `BankFilesIT` |
| Reading PKCS#11 URIs | `Pkcs11Uri` | It takes a small part of RFC 7512, and must never repeat a PIN in an error | `HsmKeysIT` |
| Reading JSON in TypeScript | `clients/typescript` | `JSON.parse` loses digits of an amount and hides a repeated field ([journal](typescript-client.md)) | `JSON.parse` still judges the grammar |
| The console's pages | `gateway` | A framework would make `./granary up` need Node ([journal](console.md)) | Tests in Chromium |
| The simulator and the history checker | `simulator`, `testbed` | They run and judge this ledger's own ports and promises | [Planted bugs](../docs/testing.md#planted-bugs) |
