package granary.protocol.verify;

import granary.protocol.register.AccountProof;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.register.Slot;
import granary.protocol.state.ProvenAccounts;
import granary.protocol.state.Seal;
import java.util.function.Function;

/** Checks proofs of what the register holds. Which key or account a proof is of, and how fresh, is for the caller to check. */
public final class RegisterVerifier {
    private final ExecutionVerifier execution;

    RegisterVerifier(ExecutionVerifier execution) {
        this.execution = execution;
    }

    /** Checks that these are exactly the records of a subtree on the way to that slot. */
    public Verdict<ProvenRecords> records(Verified<Seal> seal, Slot asked, ProvenRecords proven) {
        boolean holds = seal.value().state().registerRoot().equals(proven.rootAround(asked));
        return Verified.unless(holds ? null : Fault.BAD_PROOF, proven);
    }

    public Verdict<RecordProof> record(RecordProof proof) {
        return underSeal(proof.seal(), proof, seal -> records(seal, proof.key().slot(), proof.proven()));
    }

    public Verdict<AccountProof> account(AccountProof proof) {
        return underSeal(proof.seal(), proof, seal -> switch (proof) {
            case AccountProof.InTable(ProvenAccounts row, var _) -> execution.accounts(seal, row);
            case AccountProof.InRegister(long number, ProvenRecords proven, var _) ->
                records(seal, new RecordKey.OfAccount(number).slot(), proven);
        });
    }

    private <T> Verdict<T> underSeal(Seal claimed, T proof, Function<Verified<Seal>, Verdict<?>> check) {
        return switch (execution.seal(claimed)) {
            case Rejected<Seal>(Fault fault) -> new Rejected<>(fault);
            case Verified<Seal> seal -> Verified.unless(check.apply(seal).holds() ? null : Fault.BAD_PROOF, proof);
        };
    }
}
