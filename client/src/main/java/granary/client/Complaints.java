package granary.client;

import granary.protocol.codec.Bytes;
import granary.protocol.genesis.NodeId;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.List;

/** Looks into what dispersers say against our transactions. */
record Complaints(Verifier verifier, Checks checks, Outbox outbox) {
    /** A disperser's complaint is only a reason to look. If the transaction is sound, the disperser lied. */
    void examine(NodeId disperser, Pending pending, Runnable lied) {
        if (pending.knownValid) {
            lied.run();
            return;
        }
        List<Bytes> bytes = List.of(pending.transaction.bytes());
        checks.run(
                disperser,
                pending::isOpen,
                () -> verifier.batches().transactions(bytes).getFirst(),
                verdict -> {
                    switch (verdict) {
                        case Rejected<Transaction>(Fault fault) -> outbox.invalid(pending, fault);
                        case Verified<Transaction> _ -> {
                            pending.knownValid = true;
                            lied.run();
                        }
                    }
                });
    }
}
