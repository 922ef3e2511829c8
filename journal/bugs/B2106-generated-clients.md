# B2106: clients that were generated from `openapi.json` misread numbers, or did not compile

Found by independent testing of the gateway's description, by a model.

Generated Java read 64-bit numbers into 32 bits and could not draft, and generated TypeScript did not compile. [The entry on generated clients](../generated-clients.md) has each cause, and the rule that removes it.
The same changes are made here to this release's description. The generator itself was not run again.

The schema `DraftRequest` is now `PresentedDraft`, which is the only cost.

Test: `DescriptionShapeTest`.
