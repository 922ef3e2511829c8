package granary.protocol.verify;

import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleJoinCache;
import granary.protocol.crypto.SignatureScheme;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Signed;
import granary.protocol.state.Absence;
import granary.protocol.state.Attestation;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.Entry;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.ProvenEntry;
import granary.protocol.state.ProvenResult;
import granary.protocol.state.Receipt;
import granary.protocol.state.Seal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** Verifies executors' attestations and seals, and the Merkle proofs under a seal. */
public final class ExecutionVerifier {
    private final CommitteeVerifier execution;
    private final OrderingVerifier ordering;

    ExecutionVerifier(Epoch epoch, SignatureScheme scheme, OrderingVerifier ordering) {
        this.execution = new CommitteeVerifier(epoch, epoch.execution(), scheme);
        this.ordering = ordering;
    }

    public Verdict<Signed<Attestation>> attestation(Signed<Attestation> attestation) {
        return execution.signed(attestation);
    }

    /** Checks that enough executors signed this for one of them to be honest. */
    public Verdict<Attestation> agreed(Attestation attestation, CommitteeSignatures executors) {
        return Verified.unless(execution.quorum(attestation, executors), attestation);
    }

    /** Makes a quorum once enough of the candidates are this attestation. */
    public Optional<CommitteeSignatures> gather(
            Attestation attestation, Collection<Verified<Signed<Attestation>>> candidates) {
        return execution.gather(attestation, candidates);
    }

    public Verdict<Signed<Absence>> absence(Signed<Absence> absence) {
        return execution.signed(absence);
    }

    /** Returns a verdict on each, for about the cost of a few if all are valid. */
    public List<Verdict<Signed<Absence>>> absences(List<Signed<Absence>> absences) {
        return execution.each(absences, new KnownForgers());
    }

    /** Makes the proof that a transaction expired, once enough executors have signed its absence. */
    public Optional<CommitteeSignatures> expiry(Absence absence, Collection<Verified<Signed<Absence>>> candidates) {
        return execution.gather(absence, candidates);
    }

    public Verdict<Seal> seal(Seal seal) {
        if (!seal.state().root().equals(seal.attestation().stateRoot())) {
            return new Rejected<>(Fault.BAD_PROOF);
        }
        Fault fault = execution.quorum(seal.attestation(), seal.executors());
        if (fault == null) {
            fault = ordering.faultInFinality(seal.attestation().block(), seal.finalization());
        }
        return Verified.unless(fault, seal);
    }

    public Verdict<ProvenBlock> block(Verified<Seal> verified, ProvenBlock block) {
        Seal seal = verified.value();
        BlockRecord record = block.record();
        boolean proven = block.path()
                .proves(
                        record.leaf(),
                        record.height() - 1,
                        seal.height(),
                        seal.state().historyRoot());
        return Verified.unless(proven ? null : Fault.BAD_PROOF, block);
    }

    /** Checks many results of one block, whose record is then verified only once. All are rejected if one fails. */
    public Verdict<List<Verified<Receipt>>> receipts(
            Verified<Seal> seal, ProvenBlock block, List<ProvenResult> results) {
        if (!block(seal, block).holds()) {
            return new Rejected<>(Fault.BAD_PROOF);
        }
        BlockRecord record = block.record();
        var receipts = new ArrayList<Verified<Receipt>>(results.size());
        var joins = new MerkleJoinCache();
        for (ProvenResult proven : results) {
            Hash root = proven.path().rootFrom(proven.result().leaf(), proven.position(), record.results(), joins);
            if (!record.resultsRoot().equals(root)) {
                return new Rejected<>(Fault.BAD_PROOF);
            }
            receipts.add(new Verified<>(new Receipt(proven, block, seal.value())));
        }
        return new Verified<>(receipts);
    }

    /** Checks entries of one block, and rejects them all if one fails. */
    public Verdict<List<Entry>> entries(Verified<Seal> seal, ProvenBlock block, List<ProvenEntry> entries) {
        BlockRecord record = block.record();
        var joins = new MerkleJoinCache();
        boolean proven = block(seal, block).holds()
                && entries.stream()
                        .allMatch(one -> record.entriesRoot()
                                .equals(one.path().rootFrom(one.entry().hash(), one.index(), record.entries(), joins)));
        return Verified.unless(
                proven ? null : Fault.BAD_PROOF,
                entries.stream().map(ProvenEntry::entry).toList());
    }

    public Verdict<Receipt> receipt(Receipt receipt) {
        return switch (seal(receipt.seal())) {
            case Rejected<Seal>(Fault fault) -> new Rejected<>(fault);
            case Verified<Seal> seal ->
                Verified.unless(
                        receipts(seal, receipt.block(), List.of(receipt.proven()))
                                        .holds()
                                ? null
                                : Fault.BAD_PROOF,
                        receipt);
        };
    }
}
