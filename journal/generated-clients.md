# Clients generated from `openapi.json`

The description passed a linter and every answer passed the description, yet OpenAPI Generator 7.27.0 made unusable clients from it. Only running the generator shows that. `scripts/interop/run` of `c653abc9` did, for `java` and `typescript-fetch`, on that commit's description.
`DescriptionShapeTest` holds additions to the first four rules in a second.

| What went wrong | Rule |
|---|---|
| 70-odd integers had no format, and Java read them into 32 bits | Each states its width |
| The schema `DraftRequest` clashed with TypeScript's name for the arguments of `draft` | No schema is named so |
| Java sends `signers: []` for a list that was not set, and the gateway refused it | An optional list may be empty |
| `const: true` does not compile in Java's default library. Giving it a type, our first guess, did not help | Only strings are constants |
| A receipt must be written back exactly, but a generated model may add `keys: []` and respell a time | Its lists are nullable, and its times are plain strings |

For the last we could have made `verify` tolerant. We changed the schema, since a verifier's strictness is worth more.

One limit is left. A receipt has its origin and amounts as JSON numbers, and `JSON.parse` rounds those above 2^53. That spoils the receipt of any transaction whose origin is a member. Strings would cure it, and break every reader of `granary-receipt-2`.
