# B971: proofs of later epochs did not fit the gateway's schema

Fixed, and never released. After the first charter, receipts, drafts, payments and statements carry `handovers`, which `openapi.json` did not allow. A caller that validates answers would have rejected each one.

`MembersIT` found it, since it holds every answer of a later epoch against the schema.
