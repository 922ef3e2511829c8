package granary.protocol.state;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.transaction.PaymentEvidence;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** The paths inside a return's {@link PaymentEvidence}, which lead from the payee's entry to a state root. */
public record PaymentProof(ProvenEntry proven, ProvenBlock block, StateSummary state) implements Encodable {
    /** What is signed begins with its kind, the version, the charter's hash and the epoch. */
    private static final int BYTES_BEFORE_ATTESTATION = 2 + Hash.BYTES + Long.BYTES;

    /**
     * Returns the entry that the evidence proves, given that its signatures are valid. Only that epoch's executors count, because
     * retired keys can sign anything.
     */
    public static Optional<Entry> entryIn(PaymentEvidence evidence, Epoch epoch) {
        try {
            var signed = new LayoutReader(evidence.attested().array());
            signed.skip(BYTES_BEFORE_ATTESTATION);
            Attestation attestation = signed.readWhole(Attestation::read);
            PaymentProof proof = LayoutReader.decode(evidence.paths().array(), PaymentProof::read);
            boolean holds = Arrays.equals(evidence.attested().array(), epoch.bytesToSign(attestation))
                    && isByQuorum(evidence, epoch.execution())
                    && proof.leadsTo(attestation);
            return holds ? Optional.of(proof.proven.entry()) : Optional.empty();
        } catch (MalformedException _) {
            return Optional.empty();
        }
    }

    /** Adds the executors' part of the seal that has this state. */
    public PaymentEvidence attestedBy(Attestation attestation, CommitteeSignatures executors, Epoch epoch) {
        return new PaymentEvidence(
                Bytes.wrap(encode()),
                Bytes.wrap(epoch.bytesToSign(attestation)),
                executors.entries().stream()
                        .map(each ->
                                new PaymentEvidence.Witness(epoch.execution().key(each.signer()), each.signature()))
                        .toList());
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(proven).put(block).put(state);
    }

    private static PaymentProof read(LayoutReader in) {
        return new PaymentProof(ProvenEntry.read(in), ProvenBlock.read(in), StateSummary.read(in));
    }

    /** It counts seats, so a witness that is listed twice counts once. */
    private static boolean isByQuorum(PaymentEvidence evidence, Committee executors) {
        List<PublicKey> keys =
                evidence.witnesses().stream().map(PaymentEvidence.Witness::key).toList();
        return executors.seated().stream()
                        .filter(seat -> keys.contains(executors.key(seat.index())))
                        .count()
                >= executors.quorum();
    }

    private boolean leadsTo(Attestation attestation) {
        BlockRecord record = block.record();
        return state.root().equals(attestation.stateRoot())
                && block.path().proves(record.leaf(), record.height() - 1, attestation.height(), state.historyRoot())
                && proven.path().proves(proven.entry().hash(), proven.index(), record.entries(), record.entriesRoot());
    }
}
