package granary.protocol;

import static granary.protocol.OutcomeSamples.CLOSES_MILLIS;
import static granary.protocol.OutcomeSamples.EXPIRED;
import static granary.protocol.OutcomeSamples.NEVER_ORDERED;
import static granary.protocol.OutcomeSamples.OF_ANOTHER_ID;
import static granary.protocol.OutcomeSamples.OF_ANOTHER_ORIGIN;
import static granary.protocol.OutcomeSamples.ORDERED_CONFLICT;
import static granary.protocol.OutcomeSamples.OTHER_NETWORK;
import static granary.protocol.OutcomeSamples.PAID;
import static granary.protocol.OutcomeSamples.WRONGLY_SIGNED;
import static granary.protocol.OutcomeSamples.account;
import static granary.protocol.OutcomeSamples.receipt;
import static granary.protocol.OutcomeSamples.signed;
import static granary.protocol.Samples.GENESIS;
import static granary.protocol.genesis.Layer.EXECUTION;
import static granary.protocol.genesis.Layer.ORDERING;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.codec.Encodable;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.genesis.Signable;
import granary.protocol.register.LeafRange;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.state.Absence;
import granary.protocol.state.Attestation;
import granary.protocol.state.Displacement;
import granary.protocol.state.Outcome;
import granary.protocol.state.ProvenResult;
import granary.protocol.state.Receipt;
import granary.protocol.state.Result;
import granary.protocol.state.Seal;
import granary.protocol.statement.EntryChainPage;
import granary.protocol.statement.EntryProof;
import granary.protocol.statement.FeedPage;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Writes the forged and misleading proofs that every verifier must judge alike, beside true ones. The verdicts are given
 * here by hand. {@code VerdictsTest} in the client, and {@code verdicts.test.ts}, hold the verifiers to them.
 */
class VerdictVectorsTest {
    private static final Path VECTORS = Path.of("../..", "docs", "vectors");
    private static final HexFormat HEX = HexFormat.of();
    private static final String UNPROVEN = "unproven";

    private final StringBuilder csv = new StringBuilder("question,name,verdict,subject,proof,displacement\n");

    @Test
    void theyAreThePublishedOnes() throws IOException {
        ownReceipts();
        forgedReceipts();
        conflicts();
        expiries();
        payments();
        references();
        accounts();
        records();
        feeds();
        Path published = VECTORS.resolve("verdicts.csv");
        if (Boolean.getBoolean("granary.rewriteVectors")) {
            Files.writeString(published, csv);
        }
        assertThat(published).hasContent(csv.toString());
    }

    private void ownReceipts() {
        outcome("settled", "settled at 2:1", PAID, receipt(PAID));
        outcome("settled-within-the-window", "settled at 2:1", PAID, receipt(PAID, GENESIS, CLOSES_MILLIS));
        outcome("wrong-key", "refused:wrong-key at 1:0", WRONGLY_SIGNED, receipt(WRONGLY_SIGNED));
        outcome("no-funds", "refused:insufficient-funds at 2:0", OF_ANOTHER_ID, receipt(OF_ANOTHER_ID));
        outcome("ordered-conflict", "refused:conflict at 2:2", ORDERED_CONFLICT, receipt(ORDERED_CONFLICT));

        outcome("wrong-key-shown-as-a-conflict", UNPROVEN, WRONGLY_SIGNED, receipt(PAID));
        outcome("conflict-moved-to-its-rivals-place", UNPROVEN, ORDERED_CONFLICT, receipt(PAID));
        outcome("payment-shown-with-a-strangers-refusal", UNPROVEN, PAID, receipt(WRONGLY_SIGNED));
        outcome("payment-shown-with-its-rivals-conflict", UNPROVEN, PAID, receipt(ORDERED_CONFLICT));
        outcome("receipt-of-another-origin", UNPROVEN, EXPIRED, receipt(OF_ANOTHER_ORIGIN));
        outcome("receipt-of-another-id", UNPROVEN, OF_ANOTHER_ID, receipt(PAID));
        outcome("receipt-of-another-network", UNPROVEN, PAID, receipt(PAID, OTHER_NETWORK, CLOSES_MILLIS + 1));
    }

    private void forgedReceipts() {
        Receipt real = receipt(OF_ANOTHER_ID);
        ProvenResult proven = real.proven();
        forgedResult("outcome-changed", new ProvenResult(new Result(real.key(), Outcome.SETTLED), 0, proven.path()));
        forgedResult("position-changed", new ProvenResult(proven.result(), 1, proven.path()));
        forgedResult("position-past-the-tree", new ProvenResult(proven.result(), 4, proven.path()));
        forgedResult("position-negative", new ProvenResult(proven.result(), -4, proven.path()));
        outcome(
                "block-changed",
                UNPROVEN,
                OF_ANOTHER_ID,
                new Receipt(proven, receipt(WRONGLY_SIGNED).block(), real.seal()));

        Seal seal = real.seal();
        Attestation attestation = seal.attestation();
        Vote vote = seal.finalization().vote();
        forgedSeal(
                "seal-of-another-history", receipt(PAID, GENESIS, CLOSES_MILLIS).seal());
        forgedSeal(
                "state-not-attested",
                new Seal(Samples.ATTESTATION, Samples.SEAL.executors(), Samples.FINALIZATION, seal.state()));
        forgedExecutors("one-executor", signed(GENESIS, EXECUTION, attestation, 0));
        forgedExecutors("executor-without-a-seat", signed(GENESIS, EXECUTION, attestation, 0, 4));
        forgedExecutors("attested-by-orderers", signed(GENESIS, ORDERING, attestation, 0, 1));
        forgedVotes("two-orderers", Samples.certify(vote, 2));
        forgedVotes("only-notarized", Samples.certify(Vote.toNotarize(vote.view(), attestation.block()), 3));
        forgedVotes("another-block-finalized", Samples.FINALIZATION);
        forgedVotes("finalized-by-executors", new VoteCertificate(vote, signed(GENESIS, EXECUTION, vote, 0, 1, 2)));
    }

    /** Each false one differs from the true one in a single respect, even where no honest executor would sign it. */
    private void conflicts() {
        TransactionKey key = NEVER_ORDERED.key();
        var displacement = new Displacement(key);
        CommitteeSignatures quorum = quorum(displacement);
        Receipt rival = receipt(PAID);
        conflict("late-conflict", "refused:conflict at 2:1", rival, quorum);

        outcome("rivals-receipt-alone", UNPROVEN, NEVER_ORDERED, rival);
        conflict("displaced-by-nobody", UNPROVEN, rival, new CommitteeSignatures(List.of()));
        conflict("displaced-by-one", UNPROVEN, rival, signed(GENESIS, EXECUTION, displacement, 0));
        conflict("displaced-without-a-seat", UNPROVEN, rival, signed(GENESIS, EXECUTION, displacement, 0, 4));
        conflict("displaced-by-orderers", UNPROVEN, rival, signed(GENESIS, ORDERING, displacement, 0, 1));
        conflict("displaced-in-another-network", UNPROVEN, rival, signed(OTHER_NETWORK, EXECUTION, displacement, 0, 1));
        conflict("absence-as-a-displacement", UNPROVEN, rival, quorum(new Absence(key)));
        conflict("rival-within-the-window", UNPROVEN, receipt(PAID, GENESIS, CLOSES_MILLIS), quorum);
        conflict("rival-of-another-network", UNPROVEN, receipt(PAID, OTHER_NETWORK, CLOSES_MILLIS + 1), quorum);
        conflict("rival-with-the-wrong-key", UNPROVEN, receipt(WRONGLY_SIGNED), quorum);
        conflict("rival-that-is-a-conflict", UNPROVEN, receipt(ORDERED_CONFLICT), quorum);
        conflict("rival-of-another-origin", UNPROVEN, receipt(OF_ANOTHER_ORIGIN), quorum);
        conflict("rival-of-another-id", UNPROVEN, receipt(OF_ANOTHER_ID), quorum);
        add("outcome", "displacement-of-another-body", UNPROVEN, hex(WRONGLY_SIGNED), hex(rival), hex(quorum));
    }

    private void expiries() {
        TransactionKey key = EXPIRED.key();
        var absence = new Absence(key);
        expiry("expired", "expired", EXPIRED, quorum(absence));

        expiry("absent-by-one", UNPROVEN, EXPIRED, signed(GENESIS, EXECUTION, absence, 0));
        expiry("absent-without-a-seat", UNPROVEN, EXPIRED, signed(GENESIS, EXECUTION, absence, 0, 4));
        expiry("absent-by-orderers", UNPROVEN, EXPIRED, signed(GENESIS, ORDERING, absence, 0, 1));
        expiry("absent-in-another-network", UNPROVEN, EXPIRED, signed(OTHER_NETWORK, EXECUTION, absence, 0, 1));
        expiry("displacement-as-an-absence", UNPROVEN, NEVER_ORDERED, quorum(new Displacement(NEVER_ORDERED.key())));
        expiry(
                "absence-of-another-body",
                UNPROVEN,
                EXPIRED,
                quorum(new Absence(new TransactionKey(key.origin(), key.id(), Hash.ZERO))));
        // Honest executors do sign this: nothing ran under that origin.
        var underAnotherOrigin =
                new TransactionKey(2, PAID.key().id(), PAID.key().bodyHash());
        expiry("absence-under-another-origin", UNPROVEN, PAID, quorum(new Absence(underAnotherOrigin)));
    }

    /** The numbers are those of {@link PaymentSamples}. */
    private void payments() {
        int last = PaymentSamples.LAST;
        payment("first-transaction", "origin 0: 900 -900", before(2), 0, 1);
        payment("credit", "origin 1: 5", before(3), 1, 2);
        payment("hold-before-its-expiry", "origin 0: -70", before(4), 2, 3);
        payment("last-transaction", "origin 2: 300 -600 300", Optional.empty(), last - 3, last - 2, last - 1, last);

        payment("debit-hidden", UNPROVEN, before(1), 0);
        payment("debit-skipped", UNPROVEN, before(2), 0);
        payment("debit-hidden-behind-a-forgery", UNPROVEN, Optional.of(PaymentSamples.proofOfAnother(1)), 0);
        payment("credit-shown-as-the-last-entry", UNPROVEN, Optional.empty(), 0);
        payment("first-entry-hidden", UNPROVEN, before(2), 1);
        payment("last-credit-alone", UNPROVEN, Optional.empty(), last);
        payment("last-credit-after-its-own-debit", UNPROVEN, Optional.empty(), last - 1, last);
        payment("debit-between-credits-dropped", UNPROVEN, Optional.empty(), last - 3, last - 2, last);
        payment("last-entries-hidden", UNPROVEN, before(last - 1), last - 3, last - 2);
        payment("earlier-entry-left-out", UNPROVEN, before(3), 2);
        payment("earlier-entry-is-another", UNPROVEN, before(3), 0, 2);
        payment("two-transactions-shown-as-one", UNPROVEN, before(3), 0, 1, 2);
        payment("credit-shown-twice", UNPROVEN, before(3), 1, 2, 2);
        payment("expiry-shown-as-a-credit", UNPROVEN, before(5), 3, 4);
        payment("no-entry", UNPROVEN, before(0));
        RecordProof own = PaymentSamples.account(4);
        EntryChainPage credit = chain(before(3), 1, 2);
        payment("credit-of-another-account", UNPROVEN, credit, PaymentSamples.account(3), PaymentSamples.ASSET);
        payment("credit-without-its-asset", UNPROVEN, credit, own, own);
    }

    private void references() {
        for (int at = 0; at < PaymentSamples.REFERENCES.size(); at++) {
            int entry = PaymentSamples.FIRST_REFERENCE + at;
            Receipt receipt = PaymentSamples.receiptOf(entry);
            outcome(
                    "reference-" + at,
                    "settled at 2:" + receipt.position(),
                    PaymentSamples.transactionOf(entry),
                    receipt);
            payment("reference-" + at, "origin 0: 5", before(entry + 1), entry - 1, entry);
        }
        add("statement", "references", PaymentSamples.LAST + 1 + " entries", "", hex(PaymentSamples.STATEMENT), "");
    }

    private void accounts() {
        RecordProof opened = StatementSamples.record(new RecordKey.OfAccount(5));
        balance("founded", "balance 1003", 3, account(3));
        balance("opened", "balance 37650", 5, opened);
        balance("absent", "none", 99, account(99));

        RecordProof real = account(3);
        MerklePath path = real.proven().path();
        RegisterLeaf own = real.proven().leaves().getFirst();
        ProvenRecords before = account(2).proven();
        balance("record-of-another", UNPROVEN, 2, real);
        balance("absence-of-another", UNPROVEN, 3, account(99));
        balance(
                "absence-under-an-older-root",
                UNPROVEN,
                5,
                new RecordProof(opened.key(), account(5).proven(), opened.seal()));
        forgedAccount(
                "changed",
                LeafRange.of(3),
                path,
                new RegisterLeaf(own.next(), Samples.foundingAccount(3, 9999, Hash.ZERO)));
        forgedAccount("in-another-slot", LeafRange.of(2), path, own);
        forgedAccount("slot-past-the-last", LeafRange.of(11), path, own);
        forgedAccount("hidden", LeafRange.of(3), path);
        forgedAccount("twice", LeafRange.of(3), path, own, own);
        forgedAccount("absent-past-the-last-slot", LeafRange.of(8), MerklePath.EMPTY);
        forgedAccount("absent-by-the-leaf-before", before);
        forgedAccount("absent-by-the-leaf-after", account(4).proven());
        forgedAccount("absent-by-the-highest-leaf", Samples.REGISTER.prove(LeafRange.of(7)));
        forgedAccount(
                "absent-by-a-wider-gap",
                before.range(),
                before.path(),
                new RegisterLeaf(own.next(), before.records().getFirst()));
        forgedAccount("within-a-range", Samples.REGISTER.prove(new LeafRange(1, 1)));
    }

    private void records() {
        RecordProof dollars = StatementSamples.record(new RecordKey.OfAsset(StatementSamples.DOLLARS));
        RecordProof units = StatementSamples.record(new RecordKey.OfAsset(Samples.UNIT));
        // A shorter code sorts first, whatever its letters.
        RecordProof between = StatementSamples.record(new RecordKey.OfAsset(new AssetId(0, "ZAR")));
        RecordProof aboveAll = StatementSamples.record(new RecordKey.OfCatalogue(0x8000));
        record("asset", "filed", dollars.key(), dollars);
        record("absent", "none", between.key(), between);
        record("absent-above-the-highest-key", "none", aboveAll.key(), aboveAll);

        record("record-of-another", UNPROVEN, units.key(), dollars);
        record("absence-of-another", UNPROVEN, units.key(), between);
        record(
                "absence-relabelled",
                UNPROVEN,
                units.key(),
                out -> out.put(units.key()).put(between.proven()).put(between.seal()));
    }

    private void feeds() {
        feed("whole", "6 entries", "0:0", StatementSamples.feed(0, 0, 1, 2, 3, 4, 5));
        feed("nothing-new", "0 entries", "0:6", StatementSamples.feed(6));

        feed("page-of-another-cursor", UNPROVEN, "0:0", StatementSamples.feed(3, 3, 4, 5));
        feed("nothing-new-at-another-cursor", UNPROVEN, "0:5", StatementSamples.feed(6));
        feed("entry-dropped", UNPROVEN, "0:0", StatementSamples.feed(0, 0, 1, 3, 4, 5));
        feed("entry-repeated", UNPROVEN, "0:3", StatementSamples.feed(3, 3, 3, 4));
        feed("tail-withheld", UNPROVEN, "0:0", StatementSamples.feed(0, 0, 1, 2, 3, 4));
    }

    private void outcome(String name, String verdict, Transaction asked, Receipt receipt) {
        add("outcome", name, verdict, hex(asked), hex(receipt), "");
    }

    private void forgedResult(String name, ProvenResult forged) {
        Receipt real = receipt(OF_ANOTHER_ID);
        outcome(name, UNPROVEN, OF_ANOTHER_ID, new Receipt(forged, real.block(), real.seal()));
    }

    private void forgedSeal(String name, Seal forged) {
        Receipt real = receipt(PAID);
        outcome(name, UNPROVEN, PAID, new Receipt(real.proven(), real.block(), forged));
    }

    private void forgedExecutors(String name, CommitteeSignatures forged) {
        Seal real = receipt(PAID).seal();
        forgedSeal(name, new Seal(real.attestation(), forged, real.finalization(), real.state()));
    }

    private void forgedVotes(String name, VoteCertificate forged) {
        Seal real = receipt(PAID).seal();
        forgedSeal(name, new Seal(real.attestation(), real.executors(), forged, real.state()));
    }

    private void conflict(String name, String verdict, Receipt rival, CommitteeSignatures displacement) {
        add("outcome", name, verdict, hex(NEVER_ORDERED), hex(rival), hex(displacement));
    }

    private void expiry(String name, String verdict, Transaction asked, CommitteeSignatures absence) {
        add("expiry", name, verdict, hex(asked), hex(absence), "");
    }

    private void payment(String name, String verdict, Optional<EntryProof> later, int... entries) {
        payment(name, verdict, chain(later, entries), PaymentSamples.account(4), PaymentSamples.ASSET);
    }

    private void payment(String name, String verdict, EntryChainPage chain, RecordProof account, RecordProof asset) {
        long asked = chain.entries().isEmpty() ? 0 : chain.entries().getLast().sequence();
        Encodable proof = out -> out.put(chain).put(account).put(asset);
        add("payment", name, verdict, "4:" + asked, hex(proof), "");
    }

    private static EntryChainPage chain(Optional<EntryProof> later, int... entries) {
        return new EntryChainPage(
                IntStream.of(entries).mapToObj(PaymentSamples::entry).toList(), later);
    }

    private static Optional<EntryProof> before(int later) {
        return Optional.of(PaymentSamples.proof(later));
    }

    private void balance(String name, String verdict, long number, Encodable proof) {
        add("account", name, verdict, Long.toString(number), hex(proof), "");
    }

    private void forgedAccount(String name, LeafRange range, MerklePath path, RegisterLeaf... leaves) {
        forgedAccount(name, new ProvenRecords(range, List.of(leaves), path));
    }

    /** Written field by field, because a {@link RecordProof} refuses to hold most of these. */
    private void forgedAccount(String name, ProvenRecords forged) {
        RecordProof real = account(3);
        balance(name, UNPROVEN, 3, out -> out.put(real.key()).put(forged).put(real.seal()));
    }

    private void record(String name, String verdict, RecordKey asked, Encodable proof) {
        add("record", name, verdict, hex(asked), hex(proof), "");
    }

    private void feed(String name, String verdict, String memberAndCursor, FeedPage page) {
        add("feed", name, verdict, memberAndCursor, hex(page), "");
    }

    private void add(String question, String name, String verdict, String subject, String proof, String displacement) {
        csv.append(String.join(",", question, name, verdict, subject, proof, displacement))
                .append('\n');
    }

    private static CommitteeSignatures quorum(Signable statement) {
        return signed(GENESIS, EXECUTION, statement, 0, 1);
    }

    private static String hex(Transaction transaction) {
        return HEX.formatHex(transaction.bytes().array());
    }

    private static String hex(Encodable value) {
        return HEX.formatHex(value.encode());
    }
}
