# The size of receipts

## The problem

Every receipt carried all handovers, so that it verified with genesis alone: 159 kB after nine epochs of a small network. A gateway put one into each answer, and charged every request three times that much memory.
A standard handover is about 30 kB in hexadecimal, so a charter a month would make 3.6 MB in ten years. Nodes never sent handovers with outcomes.

## Options

They were weighed on paper.

| Option | Verdict |
|---|---|
| Base64, or only the differences between charters | It still grows. A handover's 61 signatures alone are 4 kB |
| Skip to the last charter that the founders' governance keys signed | One handover is still many times a receipt, and rotated keys bring the growth back. Members also sign charters that are never enacted |
| A succinct proof of the chain | It needs a proof system for Ed25519, in Java and in browsers |
| Carry them while they are few | A caller's archive would stop verifying in some later year, with no change on its side |
| **Answers leave them out, and saved files have them** | Chosen. All receipts share the same handovers, so an archive needs one copy |

An answer with a `receipt` in it omits them, unless it is asked with `handovers=true`. An answer that is a file in itself, such as a statement, has them unless it is asked with `handovers=false`, as the TypeScript client does.
Commands and both clients write complete files. Drafts keep their handovers, since they go to signers who are offline.

The price is that a `receipt` which is cut out of a plain answer needs `--handovers`, or the `directory` beside genesis. `verify` then says so, and does not call it false.
