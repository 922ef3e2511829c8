package granary.protocol.keys;

import static granary.protocol.KeySamples.CLAIM;
import static granary.protocol.KeySamples.CLAIMED;
import static granary.protocol.KeySamples.MEMBER;
import static granary.protocol.KeySamples.NOTE;
import static granary.protocol.KeySamples.claim;
import static granary.protocol.KeySamples.claimed;
import static granary.protocol.Samples.GENESIS;
import static granary.protocol.Samples.VERIFIER;
import static granary.protocol.Samples.body;
import static granary.protocol.Samples.payer;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.Samples;
import granary.protocol.batch.BatchBytes;
import granary.protocol.batch.BatchCode;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Consent;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.IssuerPowers;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.PaymentEvidence;
import granary.protocol.transaction.PaymentId;
import granary.protocol.transaction.Ticket;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verdict;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClaimVerdictsTest {
    @Test
    void aClaimNeedsItsMembersSignatureAndOneCoversManyBodies() {
        List<TransactionBody> bodies = IntStream.range(0, 128)
                .mapToObj(serial -> body(serial, 0).withClaim(CLAIM))
                .toList();
        List<Transaction> blank = Transaction.signTogether(GENESIS, bodies, List.of(payer(0)));
        List<Hash> hashes = bodies.stream().map(TransactionBody::hash).toList();

        assertThat(verdict(blank.get(77)
                        .withClaimAuthorisation(Authorisation.signClaims(GENESIS, MEMBER, hashes)
                                .get(77))))
                .isEqualTo("ok");
        assertThat(verdict(blank.get(77))).isEqualTo("bad-signature");
        assertThat(verdict(blank.get(77)
                        .withClaimAuthorisation(Authorisation.signClaims(GENESIS, payer(0), hashes)
                                .get(77))))
                .isEqualTo("bad-signature");
    }

    /** Otherwise a claim would let an account's owner act as its member, and a member's consent to a draft would use keys. */
    @Test
    void neitherKindOfSignaturePassesForTheOther() {
        Authorisation asSigner = NOTE.authorisations().getFirst();
        Authorisation asClaimant = requireNonNull(NOTE.claimAuthorisation());

        assertThat(verdict(NOTE)).isEqualTo("ok");
        assertThat(verdict(NOTE.withClaimAuthorisation(asSigner))).isEqualTo("bad-signature");
        assertThat(verdict(Transaction.of(NOTE.body(), List.of(asClaimant)).withClaimAuthorisation(asClaimant)))
                .isEqualTo("bad-signature");
    }

    @Test
    void aDisperserCannotCopyAClaimIntoABodyOfItsOwnOrStripItFromItsBody() {
        Transaction copy = Transaction.signAlone(GENESIS, body(9, 1).withClaim(CLAIM), payer(1))
                .withClaimAuthorisation(requireNonNull(CLAIMED.claimAuthorisation()));
        Transaction stripped = Transaction.of(body(5, 0), CLAIMED.authorisations());

        assertThat(batchVerdict(0, 4, CLAIMED, copy)).isEqualTo("bad-signature");
        assertThat(verdict(stripped)).isEqualTo("bad-signature");
    }

    @Test
    void eachKeyIsWorkAndTheClaimsSignatureIsNot() {
        Transaction one = claimed(Transaction.signAlone(GENESIS, body(1, 0).withClaim(claim(1)), payer(0)));
        Transaction eight = claimed(Transaction.signAlone(GENESIS, body(2, 0).withClaim(claim(8)), payer(0)));

        assertThat(List.of(one, NOTE, eight)).map(BatchBytes::workOf).containsExactly(1, 1, 8);
        assertThat(batchVerdict(0, 8, eight)).isEqualTo("ok");
        assertThat(batchVerdict(0, 1, eight)).isEqualTo("false-work");
    }

    @Test
    void underAHeaderWithoutAnEpochAClaimIsStillAnUnknownOperation() {
        assertThat(batchVerdict(BatchHeader.NO_EPOCH, 1, Samples.ALONE)).isEqualTo("ok");
        assertThat(batchVerdict(BatchHeader.NO_EPOCH, 3, Samples.ALONE, CLAIMED))
                .isEqualTo("malformed");
        assertThat(batchVerdict(BatchHeader.NO_EPOCH, 1, NOTE)).isEqualTo("malformed");
        assertThat(batchVerdict(0, 4, Samples.ALONE, CLAIMED, NOTE)).isEqualTo("ok");
    }

    /** The samples' ledger runs version 2. Release 0.4 could not parse these bytes. */
    @Test
    void allThatVersionThreeAddsIsMalformedInABatchOfVersionTwo() {
        var dollars = new AssetId(0, "USD");
        var goods = new Goods.Currency("dollar", 2);
        TransactionBody plain = doing(new Operation.DefineAsset(dollars, goods, 0));
        var evidence = new PaymentEvidence(Bytes.EMPTY, Bytes.EMPTY, List.of());
        assertThat(batchVerdict(0, 1, Transaction.signAlone(GENESIS, plain, Samples.payer(0))))
                .isEqualTo("ok");

        for (TransactionBody body : List.of(
                doing(new Operation.DefineAsset(dollars, goods, 0, IssuerPowers.FREEZE)),
                doing(new Operation.SetRestricted(dollars, false)),
                doing(new Operation.SetMemberConsent(dollars, 1, Consent.GIVEN)),
                doing(new Operation.SetAccountConsent(dollars, 1, Consent.GIVEN)),
                doing(new Operation.SetIssuerFreeze(dollars, 1, true)),
                doing(new Operation.Return(0, 1, 1, new PaymentId(1, plain.id(), 0), 0, evidence)),
                plain.withTicket(new Ticket(plain.hash(), 1, List.of(0L))),
                plain.withClaim(CLAIM.withCharges(List.of(new Charge(1, 2, 3, new ChargeDay(0, 1))))))) {

            var transaction = Transaction.of(body, Samples.ALONE.authorisations());

            assertThat(batchVerdict(0, BatchBytes.workOf(transaction), transaction))
                    .isEqualTo("malformed");
            assertThat(batchVerdict(BatchHeader.NO_EPOCH, BatchBytes.workOf(transaction), transaction))
                    .isEqualTo("malformed");
            assertThat(describe(VERIFIER.batches()
                            .transactions(List.of(transaction.bytes()))
                            .getFirst()))
                    .isEqualTo("inactive-version");
        }
    }

    private static TransactionBody doing(Operation operation) {
        TransactionBody like = Samples.ALONE.body();
        return new TransactionBody(
                like.networkTag(),
                like.id(),
                0,
                List.of(Samples.payer(0).publicKey()),
                List.of(operation),
                Bytes.EMPTY);
    }

    @Test
    void aHeaderHasOneEncodingAndNoNegativeEpoch() {
        BatchHeader old = Samples.HEADER.header();

        assertThat(LayoutReader.decode(old.encode(), BatchHeader::read)).isEqualTo(old);
        assertThat(readWithEpoch(0, old)).isEqualTo(Samples.cut(Samples.BATCH).header());
        assertThat(readWithEpoch(0, old).id()).isNotEqualTo(old.id());
        for (long epoch : List.of(-1L, -2L)) {
            assertThatThrownBy(() -> readWithEpoch(epoch, old)).isInstanceOf(MalformedException.class);
        }
    }

    @Test
    void aClaimComesAfterAllThirtyTwoOperationsAndNowhereElse() {
        TransactionBody one = body(1, 0);
        var full = new TransactionBody(
                one.networkTag(),
                one.id(),
                0,
                one.signers(),
                Collections.nCopies(32, one.operations().getFirst()),
                Bytes.EMPTY);
        byte[] transfer = one.operations().getFirst().encode();

        assertThat(LayoutReader.decode(full.withClaim(CLAIM).encode(), TransactionBody::read))
                .isEqualTo(full.withClaim(CLAIM));
        assertThat(withOperations(one, transfer, CLAIM.encode()))
                .isEqualTo(one.withClaim(CLAIM).withReference("").withMemo(Bytes.EMPTY));
        assertThatThrownBy(() -> withOperations(one, CLAIM.encode(), transfer)).isInstanceOf(MalformedException.class);
        assertThatThrownBy(() -> withOperations(one, CLAIM.encode(), CLAIM.encode()))
                .isInstanceOf(MalformedException.class);
        assertThatThrownBy(() -> withOperations(one, CLAIM.encode())).hasMessageContaining("a note's origin");
        assertThatThrownBy(() -> withOperations(one)).isInstanceOf(MalformedException.class);
    }

    @Test
    void aClaimHasOneToEightDistinctKeysAndAShortDetail() {
        var key = new PaymentKey(1, 2);

        assertThatThrownBy(() -> claim(0)).isInstanceOf(MalformedException.class);
        assertThatThrownBy(() -> claim(9)).isInstanceOf(MalformedException.class);
        assertThatThrownBy(() -> with(List.of(key, new PaymentKey(1, 3), key), 0))
                .hasMessageContaining("twice");
        assertThatThrownBy(() -> with(List.of(key), 97)).hasMessageContaining("96 bytes");
    }

    @Test
    void aClaimHasAtMostEightChargesWhichCostOnlyTheirOwnBytes() {
        var charge = new Charge(1, 2, 3, new ChargeDay(0, 1));
        Claim most = claim(8).withCharges(Collections.nCopies(8, charge));

        assertThat(LayoutReader.decode(most.encode(), Claim::read)).isEqualTo(most);
        assertThat(most.encode()).hasSize(claim(8).encode().length + 8 * 40);
        assertThatThrownBy(() -> CLAIM.withCharges(Collections.nCopies(9, charge)))
                .hasMessageContaining("8 charges");
        assertThatThrownBy(() -> new Charge(1, 2, -1, charge.day())).isInstanceOf(MalformedException.class);
        assertThatThrownBy(() -> new ChargeDay(5, 5)).isInstanceOf(MalformedException.class);
    }

    private static Claim with(List<PaymentKey> keys, int detailBytes) {
        return new Claim(
                0, KeyLog.RUNS, CLAIM.memberKey(), 0, keys, CLAIM.fingerprint(), Bytes.wrap(new byte[detailBytes]));
    }

    private static TransactionBody withOperations(TransactionBody like, byte[]... operations) {
        var out = new LayoutWriter().i32(like.networkTag()).put(like.id()).i64(like.origin());
        out.u8(1).each(like.signers()).u8(operations.length);
        List.of(operations).forEach(out::raw);
        return LayoutReader.decode(out.u8(0).u16(0).toArray(), TransactionBody::read);
    }

    private static BatchHeader readWithEpoch(long epoch, BatchHeader old) {
        byte[] bytes = ByteBuffer.allocate(66)
                .put((byte) 128)
                .putLong(epoch)
                .put(old.encode())
                .array();
        return LayoutReader.decode(bytes, BatchHeader::read);
    }

    private static String verdict(Transaction transaction) {
        return describe(
                VERIFIER.batches().transactions(List.of(transaction.bytes())).getFirst());
    }

    private static String batchVerdict(long epoch, int work, Transaction... transactions) {
        BatchCode.Coded coded = Samples.code(
                List.of(transactions).stream().map(Transaction::bytes).toList());
        BatchHeader header = Samples.inEpoch(epoch, Samples.cut(coded, work)).header();
        return describe(VERIFIER.batches()
                .batch(
                        header,
                        coded.pieces().stream()
                                .limit(GENESIS.piecesNeeded())
                                .map(piece ->
                                        VERIFIER.batches().piece(header, piece).orThrow())
                                .toList()));
    }

    private static String describe(Verdict<?> verdict) {
        return verdict instanceof Rejected<?>(Fault fault) ? fault.toString() : "ok";
    }
}
