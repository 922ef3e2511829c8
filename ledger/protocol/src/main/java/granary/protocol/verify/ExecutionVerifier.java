package granary.protocol.verify;

import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleJoinCache;
import granary.protocol.crypto.SignatureScheme;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.ProtocolVersions;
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
import org.jspecify.annotations.Nullable;

/**
 * Verifies executors' attestations and seals, and the Merkle proofs under a seal. A seal is judged by the committees of its own
 * epoch. All other signatures must be of this verifier's epoch.
 */
public final class ExecutionVerifier {
    private final Epoch epoch;
    private final CommitteeVerifier execution;
    private final OrderingVerifier ordering;

    ExecutionVerifier(Epoch epoch, SignatureScheme scheme, OrderingVerifier ordering) {
        this.epoch = epoch;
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

    boolean isHistoric(Seal seal) {
        return seal.epoch() < epoch.number();
    }

    /** Checks a seal that is to vouch for something new. Retired keys can make a seal of an ended epoch. */
    public Verdict<Seal> presentSeal(Seal seal) {
        return isHistoric(seal) ? new Rejected<>(Fault.WRONG_EPOCH) : seal(seal);
    }

    /**
     * Checks a seal of any known epoch. One of an ended epoch is historic. It throws if this release lacks that epoch's version,
     * since no verdict would be right. Only the reader of a file meets that: nodes and clients enter no such epoch.
     */
    public Verdict<Seal> seal(Seal seal) {
        if (!seal.state().root().equals(seal.attestation().stateRoot())) {
            return new Rejected<>(Fault.BAD_PROOF);
        }
        if (!epoch.knows(seal.epoch())) {
            return new Rejected<>(Fault.UNKNOWN_EPOCH);
        }
        ProtocolVersions.require(epoch.at(seal.epoch()));
        if (!epoch.isWithin(seal.epoch(), seal.height(), seal.timeMillis())) {
            return new Rejected<>(Fault.WRONG_EPOCH);
        }
        Fault fault = execution.at(seal.epoch()).quorum(seal.attestation(), seal.executors());
        return Verified.unless(fault == null ? faultInFinality(seal) : fault, seal);
    }

    private @Nullable Fault faultInFinality(Seal seal) {
        BlockHeader header = seal.header();
        if (header == null) {
            return ordering.faultInFinality(seal.attestation().block(), seal.finalization());
        }
        return header.height() == seal.height()
                        && header.timeMillis() == seal.timeMillis()
                        && header.digest().equals(seal.attestation().block())
                        && !header.isOpening()
                ? ordering.faultInFinality(header, seal.finalization())
                : Fault.NOT_FINALIZED;
    }

    /**
     * Whether something is dated after the block that vouches for it. Retired keys could otherwise prove later events under
     * a seal of their own epoch. While only the first epoch is known, nothing bounds a seal's own time, so this would gain
     * nothing, and proofs keep the verdicts of release 0.2.
     */
    boolean isAnachronism(long timeMillis, long blockMillis) {
        return timeMillis > blockMillis && epoch.number() > Epoch.FIRST_EPOCH;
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
        return Verified.unless(
                proven && !isAnachronism(record.timeMillis(), seal.timeMillis()) ? null : Fault.BAD_PROOF, block);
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
            long opensMillis = proven.result().key().id().opensMillis(epoch.timing());
            if (!record.resultsRoot().equals(root) || isAnachronism(opensMillis, record.timeMillis())) {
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
                && entries.stream().noneMatch(one -> isAnachronism(one.entry().timeMillis(), record.timeMillis()))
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
