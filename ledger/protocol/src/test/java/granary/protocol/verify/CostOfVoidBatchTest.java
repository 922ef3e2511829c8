package granary.protocol.verify;

import static granary.protocol.Samples.GENESIS;
import static granary.protocol.Samples.payer;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.Samples;
import granary.protocol.batch.BatchBytes;
import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.SignatureScheme;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.NodeId;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Reservations and back-pressure go by a batch's weight, and one unit of it pays for checking one signature. */
class CostOfVoidBatchTest {
    private static final List<Signer> SIGNERS = IntStream.range(0, TransactionBody.MAX_SIGNERS)
            .mapToObj(account -> payer(account))
            .toList();

    private static final class CountingScheme implements SignatureScheme {
        int checks;

        @Override
        public boolean verify(PublicKey key, byte[] message, Signature signature) {
            checks++;
            return Ed25519.SCHEME.verify(key, message, signature);
        }

        @Override
        public Signer signer(byte[] seed) {
            return Ed25519.SCHEME.signer(seed);
        }
    }

    @Test
    void aFullBatchOfTrueWorkIsCheckedWithinItsWeight() {
        assertCheckedWithinItsWeight(BatchHeader.MAX_WEIGHT / SIGNERS.size(), true);
    }

    @Test
    void aBatchThatUnderstatesItsWorkIsRefusedWithinItsWeight() {
        assertCheckedWithinItsWeight(BatchHeader.MAX_LENGTH / BatchBytes.lengthOf(signedByAll(0)), false);
    }

    @Test
    void theEvidenceAgainstABatchCostsNoSecondCheck() {
        int count = BatchHeader.MAX_WEIGHT / SIGNERS.size();
        var transactions = new ArrayList<>(IntStream.range(0, count)
                .mapToObj(CostOfVoidBatchTest::signedByAll)
                .toList());
        byte[] forged = transactions.removeLast().array().clone();
        forged[forged.length - Authorisation.encodedBytes(0, 1)] ^= 1;
        transactions.add(Bytes.wrap(forged));
        BatchCode.Coded coded = Samples.code(transactions);
        SignedHeader signed = Samples.cut(coded, BatchHeader.MAX_WEIGHT);
        var scheme = new CountingScheme();
        var verifier = new Verifier(GENESIS, scheme);
        List<Verified<Piece>> pieces = coded.pieces().stream()
                .limit(GENESIS.piecesNeeded())
                .map(piece -> verifier.batches().piece(signed.header(), piece).orThrow())
                .toList();

        var verdict = (BatchVerdict.ProvenVoid<?>) verifier.batchOrEvidence(signed, pieces, Collectors.toList());

        assertThat(verdict.fault()).isEqualTo(Fault.BAD_SIGNATURE);
        assertThat(scheme.checks)
                .as("signatures checked, with the header's")
                .isEqualTo(signed.header().weight() + 1);
        assertThat(Samples.VERIFIER.evidence(verdict.evidence().value()).holds())
                .isTrue();
    }

    @Test
    void aForgeryVoidsOnlyItsOwnBatchAndItsLaneSpoilsOnlyOneJointCheck() {
        byte[] forged = signedByAll(1).array().clone();
        forged[forged.length - Authorisation.encodedBytes(0, 1)] ^= 1;
        var scheme = new CountingScheme();
        BatchVerifier batches = new Verifier(GENESIS, scheme).batches();
        List<Bytes> byLane = List.of(signedByAll(0), Bytes.wrap(forged), signedByAll(2));
        List<ParsedBatch<Long>> parsed = IntStream.range(0, byLane.size())
                .mapToObj(lane -> parse(batches, lane, byLane.get(lane)))
                .toList();

        List<Verdict<Long>> first = batches.signatures(parsed);
        scheme.checks = 0;
        List<Verdict<Long>> second = batches.signatures(parsed);

        assertThat(List.of(first, second)).allSatisfy(verdicts -> {
            assertThat(verdicts).map(Verdict::holds).containsExactly(true, false, true);
            assertThat(verdicts.get(1)).isEqualTo(new Rejected<>(Fault.BAD_SIGNATURE));
        });
        assertThat(scheme.checks).isEqualTo(byLane.size() * SIGNERS.size());
    }

    private static ParsedBatch<Long> parse(BatchVerifier batches, int lane, Bytes transaction) {
        BatchCode.Coded coded = Samples.code(List.of(transaction));
        var header = new BatchHeader(NodeId.storage(lane), coded.batch().length(), SIGNERS.size(), coded.root(), 0, 0);
        List<Verified<Piece>> pieces = coded.pieces().stream()
                .limit(GENESIS.piecesNeeded())
                .map(piece -> batches.piece(header, piece).orThrow())
                .toList();
        return batches.parse(header, pieces, Collectors.counting());
    }

    private static void assertCheckedWithinItsWeight(int transactions, boolean sound) {
        BatchCode.Coded coded = Samples.code(IntStream.range(0, transactions)
                .mapToObj(CostOfVoidBatchTest::signedByAll)
                .toList());
        BatchHeader header = Samples.cut(coded, BatchHeader.MAX_WEIGHT).header();
        var scheme = new CountingScheme();
        BatchVerifier batches = new Verifier(GENESIS, scheme).batches();
        List<Verified<Piece>> pieces = coded.pieces().stream()
                .limit(GENESIS.piecesNeeded())
                .map(piece -> batches.piece(header, piece).orThrow())
                .toList();

        assertThat(batches.batch(header, pieces).holds()).isEqualTo(sound);
        assertThat(scheme.checks).as("signatures checked").isLessThanOrEqualTo(header.weight());
    }

    private static Bytes signedByAll(int serial) {
        TransactionBody one = Samples.body(serial, 0);
        var body = new TransactionBody(
                one.networkTag(),
                one.id(),
                0,
                SIGNERS.stream().map(Signer::publicKey).toList(),
                one.operations(),
                Bytes.EMPTY);
        return Transaction.signTogether(GENESIS, List.of(body), SIGNERS)
                .getFirst()
                .bytes();
    }
}
