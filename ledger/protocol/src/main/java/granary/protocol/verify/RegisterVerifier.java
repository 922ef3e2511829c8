package granary.protocol.verify;

import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.MerkleFrontier;
import granary.protocol.keys.log.KeyLogPage;
import granary.protocol.keys.log.ProvenUses;
import granary.protocol.register.KeyLogHead;
import granary.protocol.register.ProvenLeaves;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.state.Seal;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Verifies Merkle proofs of what the register holds. Which key or range a proof is of, and how fresh, is for the caller
 * to check.
 */
public final class RegisterVerifier {
    private final ExecutionVerifier execution;

    RegisterVerifier(ExecutionVerifier execution) {
        this.execution = execution;
    }

    /** Checks that these are exactly the leaves of their range. */
    public Verdict<ProvenRecords> records(Verified<Seal> seal, ProvenRecords proven) {
        return Verified.unless(proven.areIn(seal.value().state()) ? null : Fault.BAD_PROOF, proven);
    }

    /** Checks that the leaves cover all these keys, and returns a proof for each, in their order. */
    public Verdict<List<RecordProof>> records(Verified<Seal> seal, List<RecordKey> keys, ProvenLeaves proven) {
        return proven.split(keys, seal.value().state())
                .<Verdict<List<RecordProof>>>map(each -> new Verified<>(IntStream.range(0, keys.size())
                        .mapToObj(place -> new RecordProof(keys.get(place), each.get(place), seal.value()))
                        .toList()))
                .orElseGet(() -> new Rejected<>(Fault.BAD_PROOF));
    }

    /** Checks that the leaf proves the log's head, and that the page is the whole of the one that starts at that index. */
    public Verdict<ProvenUses> keyUses(
            Verified<Seal> seal, RecordKey.OfKeyLog log, long from, ProvenRecords head, KeyLogPage page) {
        if (!head.answers(log) || !records(seal, head).holds()) {
            return new Rejected<>(Fault.BAD_PROOF);
        }
        MerkleFrontier frontier = KeyLogHead.frontierIn(log, head);
        if (!page.isPageOf(frontier, from)) {
            return new Rejected<>(Fault.FALSE_ENTRIES);
        }
        try {
            return new Verified<>(new ProvenUses(page.before(), page.uses().decode(), frontier.size(), seal.value()));
        } catch (MalformedException e) {
            return new Rejected<>(Fault.MALFORMED);
        }
    }

    public Verdict<RecordProof> record(RecordProof proof) {
        return switch (execution.seal(proof.seal())) {
            case Rejected<Seal>(Fault fault) -> new Rejected<>(fault);
            case Verified<Seal> seal ->
                Verified.unless(records(seal, proof.proven()).holds() ? null : Fault.BAD_PROOF, proof);
        };
    }
}
