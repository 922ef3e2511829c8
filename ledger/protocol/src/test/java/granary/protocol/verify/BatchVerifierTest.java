package granary.protocol.verify;

import static granary.protocol.Samples.*;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.batch.BatchBytes;
import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Signer;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Genesis;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BatchVerifierTest {
    private final BatchVerifier batches = VERIFIER.batches();

    @Test
    void eachBadTransactionGetsItsOwnReasonAndSpoilsNoOther() {
        Genesis elsewhere = genesis("other", 4, 6, 4);
        TransactionBody body = body(9, 0);
        var foreign = new TransactionBody(
                TransactionBody.networkTag(elsewhere),
                body.id(),
                0,
                body.signers(),
                body.operations(),
                body.reference(),
                body.memo());
        List<Bytes> submitted = List.of(
                Transaction.signAlone(GENESIS, body, payer(1)).bytes(),
                Transaction.signAlone(elsewhere, foreign, payer(0)).bytes(),
                Transaction.signAlone(elsewhere, body, payer(0)).bytes(),
                Bytes.wrap(Arrays.copyOf(ALONE.bytes().array(), ALONE.bytes().length() - 1)),
                Bytes.wrap(Arrays.copyOf(ALONE.bytes().array(), ALONE.bytes().length() + 1)),
                Bytes.wrap(new byte[Transaction.MAX_BYTES + 1]),
                ALONE.bytes());

        assertThat(batches.transactions(submitted).stream().map(BatchVerifierTest::describe))
                .containsExactly(
                        "bad-signature", "wrong-network", "bad-signature", "malformed", "malformed", "oversized", "ok");
    }

    @Test
    void aTransactionUnderASharedSignatureStandsAlone() {
        for (int index = 0; index < SHARED.size(); index++) {
            Transaction transaction = SHARED.get(index);

            assertThat(batches.transactions(List.of(transaction.bytes()))
                            .getFirst()
                            .holds())
                    .isTrue();
            assertThat(transaction.authorisations().getFirst().encode())
                    .hasSize(Authorisation.encodedBytes(index, SHARED.size()));
        }
    }

    @Test
    void aForgedSignatureDoesNotPassBehindATrueOneOnTheSameRoot() {
        Transaction second = SHARED.get(1);
        Authorisation real = second.authorisations().getFirst();
        var forged = new Authorisation(
                ALONE.authorisations().getFirst().signature(), real.index(), real.bodies(), real.path());

        assertVerdictFromAnyPieces(
                code(List.of(
                        SHARED.get(0).bytes(),
                        Transaction.of(second.body(), List.of(forged)).bytes())),
                "bad-signature");
    }

    @Test
    void everySignerMustSign() {
        TransactionBody one = body(9, 0);
        var both = new TransactionBody(
                one.networkTag(),
                one.id(),
                0,
                List.of(payer(0).publicKey(), payer(1).publicKey()),
                one.operations(),
                one.memo());
        IntFunction<Authorisation> by = account -> Authorisation.sign(GENESIS, payer(account), List.of(both.hash()))
                .getFirst();

        assertVerdictFromAnyPieces(
                code(List.of(
                        Transaction.of(both, List.of(by.apply(0), by.apply(1))).bytes())),
                "ok");
        assertVerdictFromAnyPieces(
                code(List.of(
                        Transaction.of(both, List.of(by.apply(0), by.apply(0))).bytes())),
                "bad-signature");
    }

    @Test
    void aMalformedTransactionVoidsItsBatch() {
        assertVerdictFromAnyPieces(code(List.of(ALONE.bytes(), Bytes.wrap(new byte[40]))), "malformed");
    }

    /** A faulty disperser must not get work past the reservations, which go by what the header declares. */
    @Test
    void aHeaderThatMisstatesItsWorkVoidsTheBatch() {
        BatchCode.Coded coded = code(List.of(withOperations(TransactionBody.MAX_OPERATIONS), ALONE.bytes()));
        int work = TransactionBody.MAX_OPERATIONS + 1;

        assertVerdictFromAnyPieces(coded, work, "ok");
        for (int declared : List.of(1, 2, work - 1, work + 1)) {
            assertVerdictFromAnyPieces(coded, declared, "false-work");
        }
    }

    @Test
    void everySignatureIsWorkToo() {
        TransactionBody one = body(9, 0);
        List<Signer> signers = List.of(payer(0), payer(1), payer(2));
        var body = new TransactionBody(
                one.networkTag(),
                one.id(),
                0,
                signers.stream().map(Signer::publicKey).toList(),
                one.operations(),
                one.memo());
        List<Authorisation> signed = signers.stream()
                .map(signer -> Authorisation.sign(GENESIS, signer, List.of(body.hash()))
                        .getFirst())
                .toList();
        BatchCode.Coded coded = code(List.of(Transaction.of(body, signed).bytes()));

        assertVerdictFromAnyPieces(coded, 1, "false-work");
        assertVerdictFromAnyPieces(coded, 3, "ok");
    }

    /** An executor holds a block's entries in memory, and a transfer makes two. */
    @Test
    void noBlockHasRoomForMoreOperationsThanItHasForLoneTransfers() {
        for (int operations = 1; operations <= TransactionBody.MAX_OPERATIONS; operations++) {
            Bytes wide = withOperations(operations);
            int work = BatchBytes.workOf(Transaction.parse(wide));

            assertThat(BatchHeader.weightOf(BatchBytes.lengthOf(wide), work)).isGreaterThanOrEqualTo(operations);
            assertThat(BatchBytes.split(BatchBytes.join(List.of(wide, ALONE.bytes(), wide))))
                    .map(Transaction::bytes)
                    .containsExactly(wide, ALONE.bytes(), wide);
        }
    }

    @Test
    void aWronglyCodedBatchIsVoidEvenFromThePlainPieces() {
        byte[][] pieces = BATCH.pieces().stream()
                .map(piece -> piece.data().array().clone())
                .toArray(byte[][]::new);
        pieces[5][0]++;

        assertVerdictFromAnyPieces(BatchCode.commit(BATCH.batch().array(), pieces), "bad-coding");
    }

    @Test
    void paddingThatIsNotZeroVoidsTheBatch() {
        byte[] padded = Arrays.copyOf(BATCH.batch().array(), 2 * (BATCH.batch().length() / 2) + 2);
        padded[padded.length - 1] = 1;
        BatchCode.Coded coded = batches.code().encode(padded);

        assertVerdictFromAnyPieces(
                new BatchCode.Coded(Bytes.wrap(Arrays.copyOf(padded, padded.length - 1)), coded.root(), coded.pieces()),
                "bad-coding");
    }

    @Test
    void aPieceBelongsOnlyAtItsOwnIndex() {
        Piece piece = BATCH.pieces().get(2);

        assertThat(batches.piece(HEADER.header(), new Piece(3, piece.data(), piece.path()))
                        .holds())
                .isFalse();
    }

    private void assertVerdictFromAnyPieces(BatchCode.Coded coded, String expected) {
        assertVerdictFromAnyPieces(coded, 2, expected);
    }

    private void assertVerdictFromAnyPieces(BatchCode.Coded coded, int work, String expected) {
        SignedHeader signed = cut(coded, work);
        for (Piece first : coded.pieces()) {
            for (Piece second :
                    coded.pieces().subList(first.index() + 1, coded.pieces().size())) {
                List<Verified<Piece>> pieces = Stream.of(first, second)
                        .map(piece -> batches.piece(signed.header(), piece).orThrow())
                        .toList();

                assertThat(describe(batches.batch(signed.header(), pieces))).isEqualTo(expected);
                assertThat(VERIFIER.evidence(new Evidence.VoidBatch(signed, List.of(first, second)))
                                .holds())
                        .isEqualTo(!expected.equals("ok"));
                assertThat(batches.code()
                                .rebuild(signed.header(), List.of(first, second))
                                .isEmpty())
                        .as("a healer finds the coding wrong just when an executor does")
                        .isEqualTo(expected.equals("bad-coding"));
            }
        }
    }

    private static Bytes withOperations(int count) {
        TransactionBody one = body(9, 0);
        var wide = new TransactionBody(
                one.networkTag(),
                one.id(),
                0,
                one.signers(),
                Collections.nCopies(count, one.operations().getFirst()),
                Bytes.EMPTY);
        return Transaction.signAlone(GENESIS, wide, payer(0)).bytes();
    }

    private static String describe(Verdict<?> verdict) {
        return verdict instanceof Rejected<?>(Fault fault) ? fault.toString() : "ok";
    }
}
