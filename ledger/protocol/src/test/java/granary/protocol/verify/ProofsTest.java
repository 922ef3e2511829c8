package granary.protocol.verify;

import static granary.protocol.Samples.*;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.Samples;
import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.AvailabilityCertificate.Group;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Vote;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Hash;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signable;
import granary.protocol.genesis.Signed;
import granary.protocol.register.LeafRange;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordProof;
import granary.protocol.state.Attestation;
import granary.protocol.state.Receipt;
import granary.protocol.state.Seal;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Certificates, segments, receipts, reads and evidence: the true one holds, and nothing near it does. */
class ProofsTest {
    @Test
    void noByteOfAReceiptCanChange() {
        assertEveryByteMatters(RECEIPT, Receipt::read, VERIFIER.execution()::receipt);
    }

    @Test
    void noByteOfAnAvailabilityCertificateCanChange() {
        assertEveryByteMatters(CERTIFICATE, AvailabilityCertificate::read, VERIFIER.storage()::certificate);
    }

    @Test
    void noByteOfACertificateOfTwoBatchesCanChange() {
        List<SignedHeader> both = List.of(HEADER, OWN_HEADER);
        Signable held = Acknowledgement.held(acknowledge(0, both).ids());
        var certificate = new AvailabilityCertificate(
                both, List.of(), List.of(new Group(List.of(0, 1), signedBy(Layer.STORAGE, 4, held))));

        assertEveryByteMatters(certificate, AvailabilityCertificate::read, VERIFIER.storage()::certificate);
    }

    @Test
    void noByteOfASegmentCanChange() {
        assertEveryByteMatters(
                SEGMENT,
                ChainSegment::read,
                segment -> VERIFIER.ordering().segment(BlockHeader.first(GENESIS), segment));
    }

    @Test
    void noByteOfAReadCanChange() {
        Verified<Seal> seal = VERIFIER.execution().seal(SEAL).orThrow();

        assertEveryByteMatters(
                Samples.REGISTER.prove(new LeafRange(2, 1)),
                ProvenRecords::read,
                read -> VERIFIER.register().records(seal, read));
    }

    @Test
    void noByteOfARecordsProofCanChange() {
        assertEveryByteMatters(ACCOUNT_3, RecordProof::read, VERIFIER.register()::record);
    }

    @Test
    void noByteOfEvidenceCanChange() {
        assertEveryByteMatters(DOUBLE_VOTE, Evidence::read, VERIFIER::evidence);
    }

    @Test
    void oneSignatureShortIsNoQuorumInAnyLayer() {
        Signable held = Acknowledgement.held(List.of(HEADER.header().id()));
        var certificate = new AvailabilityCertificate(
                List.of(HEADER), List.of(), List.of(new Group(List.of(0), signedBy(Layer.STORAGE, 3, held))));
        var fewVoters = new Seal(ATTESTATION, SEAL.executors(), certify(FINALIZATION.vote(), 2), SEAL.state());
        var fewExecutors = new Seal(ATTESTATION, signedBy(Layer.EXECUTION, 1, ATTESTATION), FINALIZATION, SEAL.state());

        assertRejected(VERIFIER.storage().certificate(certificate), Fault.TOO_FEW_SIGNATURES);
        assertRejected(VERIFIER.execution().seal(fewVoters), Fault.TOO_FEW_SIGNATURES);
        assertRejected(VERIFIER.execution().seal(fewExecutors), Fault.TOO_FEW_SIGNATURES);
    }

    @Test
    void aSignerCountsOnce() {
        CommitteeSignatures.Entry entry = SEAL.executors().entries().getFirst();
        Verified<Signed<Vote>> vote = VERIFIER.ordering()
                .vote(signed(NodeId.ordering(0), FINALIZATION.vote()))
                .orThrow();

        assertThatThrownBy(() -> new CommitteeSignatures(List.of(entry, entry))).isInstanceOf(MalformedException.class);
        assertThat(VERIFIER.ordering().gather(FINALIZATION.vote(), List.of(vote, vote, vote)))
                .isEmpty();
    }

    @Test
    void aSealNeedsTheFinalizationOfItsOwnBlock() {
        for (Vote vote : List.of(Vote.toNotarize(3, BLOCK_2.digest()), Vote.toFinalize(1, BLOCK_1.digest()))) {
            var seal = new Seal(ATTESTATION, SEAL.executors(), certify(vote, 3), SEAL.state());

            assertRejected(VERIFIER.execution().seal(seal), Fault.NOT_FINALIZED);
        }
    }

    @Test
    void aReceiptMeansNothingInAnotherNetworkWithTheSameKeys() {
        var other = new Verifier(genesis("other", 4, 6, 4), Ed25519.SCHEME);

        assertRejected(other.execution().receipt(RECEIPT), Fault.BAD_SIGNATURE);
    }

    @Test
    void aBatchCannotOutliveWhatGenesisAllows() {
        var header = new BatchHeader(NodeId.storage(0), 10, 1, BATCH.root(), NOW_MILLIS, NOW_MILLIS + 30_001);

        assertRejected(VERIFIER.storage().header(sign(header)), Fault.BAD_LIFETIME);
    }

    @Test
    void whatAnHonestNodeSignsIsNoEvidence() {
        NodeId orderer = NodeId.ordering(1);
        Signed<Attestation> attested = signed(NodeId.execution(3), ATTESTATION);
        List<Evidence> slanders = List.of(
                new Evidence.ConflictingVotes(
                        signed(orderer, Vote.toNullify(3)), signed(orderer, Vote.toNotarize(3, BLOCK_2.digest()))),
                new Evidence.ConflictingVotes(signed(orderer, Vote.toNullify(2)), signed(orderer, FINALIZATION.vote())),
                new Evidence.ConflictingRoots(attested, attested),
                new Evidence.FalseRoot(attested, ATTESTATION, SEAL.executors()),
                new Evidence.FalseRoot(attested, falseRoot(), signedBy(Layer.EXECUTION, 1, falseRoot())),
                new Evidence.VoidBatch(HEADER, BATCH.pieces().subList(1, 3)),
                new Evidence.VoidBatch(
                        HEADER, List.of(BATCH.pieces().get(1), BATCH.pieces().get(1))));

        slanders.forEach(slander -> assertRejected(VERIFIER.evidence(slander), Fault.NO_MISBEHAVIOUR));
    }

    @Test
    void aFalseRootIsEvidence() {
        Signed<Attestation> lie = signed(NodeId.execution(3), falseRoot());

        assertThat(VERIFIER.evidence(new Evidence.FalseRoot(lie, ATTESTATION, SEAL.executors()))
                        .holds())
                .isTrue();
        assertThat(VERIFIER.evidence(new Evidence.ConflictingRoots(lie, signed(NodeId.execution(3), ATTESTATION)))
                        .holds())
                .isTrue();
    }

    private static Attestation falseRoot() {
        return new Attestation(2, ATTESTATION.block(), ATTESTATION.timeMillis(), Hash.ZERO, Hash.ZERO);
    }

    private static void assertRejected(Verdict<?> verdict, Fault fault) {
        assertThat(verdict).isEqualTo(new Rejected<>(fault));
    }

    private static <T extends Encodable> void assertEveryByteMatters(
            T value, Function<LayoutReader, T> read, Function<T, Verdict<?>> check) {
        assertThat(check.apply(LayoutReader.decode(value.encode(), read)).holds())
                .isTrue();
        for (int at = 0; at < value.encode().length; at++) {
            byte[] tampered = value.encode();
            tampered[at] ^= (byte) (1 << at % 8);
            assertThat(holds(tampered, read, check))
                    .as("with byte %d changed", at)
                    .isFalse();
        }
    }

    private static <T> boolean holds(byte[] bytes, Function<LayoutReader, T> read, Function<T, Verdict<?>> check) {
        try {
            return check.apply(LayoutReader.decode(bytes, read)).holds();
        } catch (MalformedException e) {
            return false;
        }
    }
}
