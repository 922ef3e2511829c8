# Leads on locales, names and two signers

These four were noted by reading, or in small programs. Each was real.

| Lead | Fix | Test |
|---|---|---|
| One locale category that is not installed made the JVM read arguments as ASCII | The launcher takes any complaint of `locale` as no locale | `LaunchTest` |
| `SignedPlans` named its note in the locale's digits, so one key could sign two plans | The name has no formatted number, and the note is created atomically. Commands run in the root locale. A note that was named in other digits is not found | `SignedPlansTest` |
| `KeyedPayer` took a key with half a surrogate pair for one with `?` | Such a key is refused. Giving it a payment key of its own would pay an old one again | `PaymentSecretTest` |
| Two `trade sign`s of one file lost a signature | The signer locks the file, reads it again, and adds to what it has then. So does `netting sign`. A read-only file can take only a shared lock, so its signers can still race briefly | `SettlementIT.signersWhoSignOneFileAtOnceLoseNoSignature` |
