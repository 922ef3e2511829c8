package granary.execution.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.register.ReturnedPayment;
import granary.protocol.state.Attestation;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.state.PaymentProof;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.ProvenEntry;
import granary.protocol.state.StateSummary;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Origins;
import granary.protocol.transaction.PaymentEvidence;
import granary.protocol.transaction.PaymentId;
import granary.protocol.transaction.References;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import granary.testbed.sim.check.ReferenceExecution;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReturnRulesTest {
    /** Each member remembers 20 returned payments, and each account 2. Even accounts are member 0's. */
    private final Fixture fixture = new Fixture(Collections.nCopies(60, 10_000L), 2, new RecordLimits(100, 40));

    private final Ledger ledger = fixture.open(1);
    private final ReferenceExecution model = new ReferenceExecution(fixture.genesis, fixture.opening);
    private final List<ExecutedBlock> blocks = new ArrayList<>();
    private Ledger restarted = fixture.open(2);
    private long nowMillis = Fixture.START_MILLIS;

    @Test
    void partsAddUpToThePaymentAndNoFurtherAlsoYearsLater() {
        int paid = pay(1, 0, 100);
        assertThat(run(back(paid, 60), back(paid, 60))).isEqualTo(Outcome.OVER_RETURNED);
        assertThat(run(back(paid, -1))).isEqualTo(Outcome.BAD_AMOUNT);
        assertThat(run(back(paid, 60))).isEqualTo(Outcome.SETTLED);
        assertThat(Fixture.entriesOf(blocks.getLast()))
                .hasSize(2)
                .allMatch(entry ->
                        entry.returned().equals(Optional.of(back(paid, 1).payment()))
                                && entry.reference().endsWith(".0 why"));
        nowMillis += Duration.ofDays(3650).toMillis();
        assertThat(run(back(paid, Long.MAX_VALUE))).isEqualTo(Outcome.OVER_RETURNED);
        assertThat(run(back(paid, 40))).isEqualTo(Outcome.SETTLED);
        assertThat(run(back(paid, 1))).isEqualTo(Outcome.OVER_RETURNED);
        assertAgreesWithTheModel();
    }

    @Test
    void neitherADebitNorAReturnCanBeReturned() {
        int paid = pay(1, 0, 100);
        assertThat(run(back(paid, 10))).isEqualTo(Outcome.SETTLED);

        assertThat(run(back(paid + 1, 10))).isEqualTo(Outcome.UNPROVEN_PAYMENT);
        assertThat(run(Fixture.returnOf(blocks, paid, 0, 1, signers(0, 1), fixture.genesis)))
                .isEqualTo(Outcome.UNPROVEN_PAYMENT);
        assertAgreesWithTheModel();
    }

    @Test
    void nothingThatItSaysOrProvesCanBeAltered() {
        int paid = pay(1, 0, 100);
        Operation.Return other = back(pay(3, 0, 100), 1);
        Operation.Return truth = back(paid, 1);
        PaymentEvidence evidence = truth.evidence();
        PaymentEvidence.Witness first = evidence.witnesses().getFirst();
        var stranger = new PaymentEvidence.Witness(Fixture.keyOf(0), first.signature());
        var lies = new ArrayList<>(List.of(
                new Operation.Return(2, 1, 1, truth.payment(), truth.sequence(), evidence),
                new Operation.Return(0, 3, 1, truth.payment(), truth.sequence(), evidence),
                new Operation.Return(0, 1, 1, other.payment(), truth.sequence(), evidence),
                new Operation.Return(0, 1, 1, truth.payment(), other.sequence(), evidence),
                with(truth, new PaymentEvidence(evidence.paths(), evidence.attested(), List.of(first, first))),
                with(truth, new PaymentEvidence(evidence.paths(), evidence.attested(), List.of(first, stranger))),
                with(truth, new PaymentEvidence(Bytes.EMPTY, Bytes.EMPTY, evidence.witnesses()))));
        for (int at = 0; at < evidence.paths().length(); at++) {
            lies.add(with(
                    truth,
                    new PaymentEvidence(flipped(evidence.paths(), at), evidence.attested(), evidence.witnesses())));
        }
        // The kind of statement, the version, the charter and the epoch.
        for (int at : List.of(0, 1, 2, 41)) {
            lies.add(with(
                    truth,
                    new PaymentEvidence(evidence.paths(), flipped(evidence.attested(), at), evidence.witnesses())));
        }

        assertThat(lies.stream().map(this::run)).containsOnly(Outcome.UNPROVEN_PAYMENT);
        assertThat(run(truth)).isEqualTo(Outcome.SETTLED);
    }

    @Test
    void aBusyAccountPushesOutOnlyItsOwnOldPayments() {
        int neighbours = pay(1, 2, 5);
        int own = pay(1, 0, 5);
        run(back(own, 5));
        for (int i = 0; i < 30; i++) {
            assertThat(run(back(pay(1, 0, 5), 5))).isEqualTo(Outcome.SETTLED);
        }

        assertThat(run(back(own, 5))).isEqualTo(Outcome.PAYMENT_TOO_OLD);
        assertThat(run(back(neighbours, 5))).isEqualTo(Outcome.SETTLED);
        assertAgreesWithTheModel();
    }

    @Test
    void whateverIsForgottenNoPaymentIsReturnedMoreThanOnceOver() {
        var random = new SplittableRandom(1);
        var payments = new ArrayList<Integer>();
        var returned = new TreeMap<Integer, Long>();
        var outcomes = EnumSet.noneOf(Outcome.class);
        for (int i = 0; i < 900; i++) {
            if (i % 3 == 0) {
                payments.add(pay(1, 2L * random.nextInt(random.nextBoolean() ? 3 : 30), 3));
            }
            int paid =
                    payments.reversed().get(random.nextInt(Math.min(payments.size(), random.nextBoolean() ? 4 : 80)));
            long amount = random.nextInt(1, 4);
            Outcome outcome = run(back(paid, amount));
            outcomes.add(outcome);
            returned.merge(paid, outcome == Outcome.SETTLED ? amount : 0, Long::sum);
        }

        assertThat(returned.values())
                .allMatch(sum -> sum <= 3)
                .filteredOn(sum -> sum > 0)
                .hasSizeGreaterThan(100);
        assertThat(outcomes).containsOnly(Outcome.SETTLED, Outcome.OVER_RETURNED, Outcome.PAYMENT_TOO_OLD);
        assertThat(ledger.register().records().filter(ReturnedPayment.class::isInstance))
                .hasSize(20);
        assertAgreesWithTheModel();
    }

    @Test
    void theLongestReferenceLeavesRoomForTheLongestName() {
        TransactionBody body = bodyOf(0, back(pay(1, 0, 1), 1));
        var longest = new PaymentId(Origins.ofMember(65_535), body.id(), 31);

        assertThat(longest + " " + body.withReference("x".repeat(80)).reference())
                .hasSize(References.MAX_BYTES);
        assertThatThrownBy(() -> body.withReference("é".repeat(41))).isInstanceOf(MalformedException.class);
        assertThat(body.version()).isEqualTo(3);
    }

    /** B3320. Only a quorum of lying executors can prove such a payment. */
    @ParameterizedTest
    @CsvSource({"-9223372036854775808, 255", "-1, 0", "1, 32"})
    void aPaymentThatNoOperationCouldHaveMadeIsUnproven(long origin, int step) {
        pay(1, 0, 100);
        TransactionId id = fixture.idAt(nowMillis);

        assertThat(run(forged(new PaymentId(origin, id, step)))).isEqualTo(Outcome.UNPROVEN_PAYMENT);
        assertThat(run(forged(new PaymentId(Long.MAX_VALUE, id, 31)))).isEqualTo(Outcome.SETTLED);
        assertThat(Fixture.entriesOf(blocks.getLast()))
                .allMatch(entry -> entry.returned().isPresent());
    }

    private Operation.Return forged(PaymentId name) {
        var key = new TransactionKey(name.origin(), name.id(), Hash.ZERO);
        var entry = new Entry(Hash.ZERO, 0, 0, 0, 1, 0, 0, key, name.step(), Entry.Kind.TRANSFER, 1, 5, 0, 5, 0, "");
        var entries = new MerkleTree(List.of(entry.hash()));
        var block = new BlockRecord(1, Hash.ZERO, 0, 1, Hash.ZERO, 1, entries.root());
        var history = new MerkleTree(List.of(block.leaf()));
        var state = new StateSummary(1, Hash.ZERO, history.root());
        var proof = new PaymentProof(
                new ProvenEntry(entry, 0, entries.path(0)), new ProvenBlock(block, history.path(0)), state);
        var attestation = new Attestation(1, Hash.ZERO, 0, state.root(), Hash.ZERO);
        return new Operation.Return(0, 1, 1, name, 0, proof.attestedBy(attestation, signers(0, 1), fixture.genesis));
    }

    /** Returns the height. The payee's entry is that block's second. */
    private int pay(long from, long to, long amount) {
        assertThat(run(bodyOf(from, new Operation.Transfer(from, to, amount)))).isEqualTo(Outcome.SETTLED);
        return blocks.size();
    }

    private Operation.Return back(int height, long amount) {
        return Fixture.returnOf(blocks, height, 1, amount, signers(0, 1), fixture.genesis);
    }

    private Outcome run(Operation.Return... returns) {
        return run(bodyOf(returns[0].from(), returns));
    }

    private TransactionBody bodyOf(long origin, Operation... operations) {
        return new TransactionBody(
                TransactionBody.networkTag(fixture.genesis),
                fixture.idAt(++nowMillis),
                origin,
                List.of(Fixture.keyOf(origin)),
                List.of(operations),
                "why",
                Bytes.EMPTY);
    }

    private Outcome run(TransactionBody body) {
        List<Transaction> transactions = List.of(Fixture.unsigned(body));
        BlockHeader header = Fixture.after(ledger.head().header(), nowMillis);
        restarted = new Ledger(
                fixture.genesis, restarted.head(), restarted.register(), restarted.window(), restarted.keys());
        blocks.add(ledger.apply(header, transactions));
        model.run(header, transactions);
        assertThat(restarted.apply(header, transactions).attestation())
                .isEqualTo(blocks.getLast().attestation());
        return Fixture.resultsOf(blocks.getLast()).getFirst().outcome();
    }

    private void assertAgreesWithTheModel() {
        assertThat(blocks)
                .allSatisfy(block -> assertThat(block.attestation())
                        .isEqualTo(model.attestationOf(block.head().header())));
    }

    private static CommitteeSignatures signers(int... seats) {
        return new CommitteeSignatures(IntStream.of(seats)
                .mapToObj(seat -> new CommitteeSignatures.Entry(seat, Signature.of(new byte[Signature.BYTES])))
                .toList());
    }

    private static Operation.Return with(Operation.Return back, PaymentEvidence evidence) {
        return new Operation.Return(back.from(), back.to(), back.amount(), back.payment(), back.sequence(), evidence);
    }

    private static Bytes flipped(Bytes bytes, int at) {
        byte[] copy = bytes.array().clone();
        copy[at] ^= 1;
        return Bytes.wrap(copy);
    }
}
