package granary.cli.pay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.client.journal.ForgottenTransaction;
import granary.client.journal.PaymentJournal;
import granary.client.journal.TaggedIds;
import granary.localnet.LocalNetwork;
import granary.localnet.NetworkPlan;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signer;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.state.Result;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionKey;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The journal, the manifests and what the ledger has shown are of different ages. */
class MixedRestoreTest {
    private static final TaggedIds IDS = new TaggedIds(Hash.ZERO);
    private static final long NOW_MILLIS = 1_800_000_000_000L;
    private static final Payment FIRST = payment(1, 2);
    private static final Payment SECOND = payment(3, 4);
    private static final Payment THIRD = payment(5, 6);

    private final List<ForgottenTransaction> settled = new ArrayList<>();
    private final List<Result> refused = new ArrayList<>();
    private Path dir;
    private LocalNetwork network;
    private PaymentJournal journal;
    private long serial;
    private long nowMillis = NOW_MILLIS;

    @BeforeEach
    void open(@TempDir Path folder) {
        dir = folder;
        network = LocalNetwork.create(
                dir, new NetworkPlan(NetworkPlan.Size.SMALL, 10, 1, NetworkPlan.Signing.SHARED), Instant.now());
        journal = PaymentJournal.open(dir.resolve("journal"), network.genesis());
    }

    @AfterEach
    void close() {
        journal.close();
        network.close();
    }

    @Test
    void aRunWhoseManifestIsMissingIsStillTheRunOfItsFile() {
        sign("march", 0, FIRST);
        sign("march", 1, SECOND);
        sign("march-2", 0, THIRD);
        sign("march0", 0, payment(7, 8));

        assertThat(matcher(FIRST, SECOND).recognise()).isEqualTo("march");
        assertThat(matcher(THIRD).recognise()).isEqualTo("march-2");
        assertThat(matcher(payment(7, 8)).recognise()).isEqualTo("march0");
        assertThat(matcher(payment(8, 9)).resemblesARun()).isFalse();
        assertThat(matcher().resemblesARun()).as("a file that cannot be read").isTrue();
        assertThatThrownBy(matcher(FIRST, SECOND, payment(8, 9))::recognise).hasMessageContaining("--run march:");
    }

    @Test
    void aManifestFromBeforeAnEditHidesNothingThatWasSignedSince() {
        matcher(FIRST).note("march", true);
        sign("march", 0, SECOND);

        assertThat(matcher(SECOND).recognise()).isEqualTo("march");
    }

    @Test
    void aRunThatIsPartlyInTheJournalAndPartlyForgottenIsOneRun() {
        sign("march", 0, FIRST);
        forget("march", SECOND);

        assertThatThrownBy(matcher(SECOND)::recognise).hasMessageContaining("--run march:");
        assertThat(tally(recoveredName(), FIRST, SECOND, THIRD).unsigned()).isEqualTo(rows(THIRD));
    }

    @Test
    void aManifestUnderTheRecoveredNameGoesWithABetterJournalThatHasTheFirstName() {
        forget("march", FIRST);
        String recovered = recoveredName();
        matcher(FIRST).note(recovered, true);
        settled.clear();
        sign("march", 0, FIRST);

        assertThat(tally(matcher(FIRST).recognise(), FIRST).unsigned()).isEmpty();
        assertThat(tally("march", FIRST).unsigned()).isEmpty();
    }

    @Test
    void aRunIsNotResumedUnaskedIfAnotherCopyOfTheJournalHasPaidAnyOfItsFile() {
        matcher(FIRST, SECOND).note("first-try", false);
        forget("unrelated", THIRD);
        assertThat(matcher(FIRST, SECOND).recognise()).isEqualTo("first-try");
        settled.clear();

        forget("stand-in", FIRST);
        String advice = "add --run " + recoveredName() + ":";
        assertThatThrownBy(matcher(FIRST, SECOND)::recognise).hasMessageContaining(advice);
        assertThat(tally(recoveredName(), FIRST, SECOND).unsigned()).isEqualTo(rows(SECOND));

        forget("stand-in", SECOND);
        assertThatThrownBy(matcher(FIRST, SECOND)::recognise).hasMessageContaining(advice);
        matcher(FIRST, SECOND).note(recoveredName(), true);
        assertThatThrownBy(matcher(FIRST, SECOND)::recognise).hasMessageContaining(advice);
    }

    @Test
    void anEditedFileIsSentToTheRunThatHasPaidItsRows() {
        matcher(FIRST).note("first-try", false);
        forget("stand-in", FIRST);

        assertThatThrownBy(matcher(FIRST, SECOND)::recognise)
                .hasMessageContaining("add --run " + recoveredName() + ":");
    }

    @Test
    void whatWasRefusedToAnotherCopyIsNotSignedAnewUnasked() {
        matcher(FIRST).note("first-try", false);
        refused.add(new Result(key("stand-in", FIRST), Outcome.INSUFFICIENT_FUNDS));

        assertThatThrownBy(matcher(FIRST)::recognise).hasMessageContaining("add --run recovered-");
    }

    @Test
    void aRunThatWasCutShortIsResumedThoughEarlierOnesHadOneOfItsRows() {
        sign("january", 0, FIRST);
        matcher(FIRST).note("january", true);
        forget("february", FIRST);
        matcher(FIRST).note("february", true);
        refused.add(new Result(key("refused", FIRST), Outcome.INSUFFICIENT_FUNDS));
        nowMillis += 1000;
        matcher(FIRST, SECOND).note("march", false);
        sign("march", 0, SECOND);

        assertThat(matcher(FIRST, SECOND).recognise()).isEqualTo("march");

        nowMillis += 1000;
        forget("stand-in", SECOND);
        assertThatThrownBy(matcher(FIRST, SECOND)::recognise)
                .hasMessageContaining("add --run recovered-%012x: of these rows it has sent 1"
                        .formatted(shown().fingerprintOf("stand-in")));
    }

    /** Every month's file has one row that recurs, and one between the same accounts with a reference of its own. */
    @Test
    void ofManyForgottenRunsTheOneThatPaidMostOfTheFileIsAdvised() {
        List<String> months = List.of("january", "february", "march", "april");
        List<Payment> own = months.stream()
                .map(month -> new Payment(SECOND.transfer(), month, Bytes.EMPTY))
                .toList();
        for (Payment payment : own) {
            forget(payment.reference(), FIRST);
            forget(payment.reference(), payment);
        }

        for (Payment payment : own) {
            String advice = "add --run recovered-%012x:".formatted(shown().fingerprintOf(payment.reference()));
            assertThatThrownBy(matcher(payment, THIRD)::recognise).hasMessageContaining(advice);
            assertThatThrownBy(matcher(FIRST, payment, THIRD)::recognise)
                    .hasMessageContaining(advice + " of these rows it has sent 2");
        }
    }

    @Test
    void aRunThatWasNeverAnsweredIsNotResumedOnceALaterOneInItsJournalHasSentTheFile() {
        matcher(FIRST).note("first-try", false);
        sign("first-try", 0, FIRST);
        nowMillis += 1000;
        sign("stand-in", 0, FIRST);
        matcher(FIRST).note("stand-in", true);

        assertThatThrownBy(matcher(FIRST)::recognise).hasMessageContaining("add --run stand-in:");
    }

    @Test
    void noRunIsAdvisedAloneForAnEditedFileIfAnotherHasPaidSomeOfIt() {
        forget("march", FIRST);
        forget("march", SECOND);
        nowMillis += 1000;
        forget("april", THIRD);

        assertThatThrownBy(matcher(FIRST, SECOND, THIRD, payment(7, 8))::recognise)
                .hasMessageContainingAll("is known to have paid 2.", "is known to have paid 1.", "paid once more")
                .hasMessageNotContaining("not paid again");
    }

    @Test
    void onePaidRowDoesNotHideALaterRunOfTheRowsThatAreAlike() {
        matcher(FIRST, FIRST).note("whole", false);
        forget("whole", FIRST);
        nowMillis += 1000;
        sign("rest", 0, FIRST);
        matcher(FIRST).note("rest", true);

        assertThatThrownBy(matcher(FIRST, FIRST)::recognise).hasMessageContaining("add --run rest:");
    }

    @Test
    void everyRunThatHasSentARowIsListed() {
        for (int day = 0; day < 20; day++) {
            nowMillis += 1000;
            sign("day" + day, 0, FIRST);
        }

        for (int day = 0; day < 20; day++) {
            assertThatThrownBy(matcher(FIRST, SECOND)::recognise).hasMessageContaining("add --run day" + day + ":");
        }
    }

    @Test
    void aManifestDoesNotOutrankARunThatTheJournalOfAnotherCopyHasPaid() {
        matcher(FIRST).note("first-try", false);
        sign("stand-in", 0, FIRST);
        assertThatThrownBy(matcher(FIRST)::recognise).hasMessageContaining("add --run stand-in:");

        matcher(FIRST).note("stand-in", true);
        assertThatThrownBy(matcher(FIRST)::recognise).hasMessageContaining("add --run stand-in:");
    }

    @Test
    void aForgottenPaymentWhosePayerHasLeftTheFileIsAStray() {
        forget("march", FIRST);
        forget("march", SECOND);

        assertThat(tally("march", payment(7, 2), SECOND).strays())
                .extracting(PaymentAttempt::payment)
                .containsExactly(FIRST);
    }

    @Test
    void whatAnotherFolderPaidBetweenOtherAccountsUnderTheSameNameIsNoStray() {
        forget("march", FIRST);

        assertThat(tally("march", THIRD).strays()).isEmpty();
        assertThat(tally("march", THIRD).unsigned()).isEqualTo(rows(THIRD));
    }

    @Test
    void aForgottenRunThatWasOnlyRefusedHasBeenSent() {
        refused.add(new Result(key("march", FIRST), Outcome.INSUFFICIENT_FUNDS));

        assertThat(matcher(FIRST).has("march")).isTrue();
        assertThat(matcher().has("march")).isTrue();
        assertThat(matcher(FIRST).has("april")).isFalse();
    }

    private void sign(String run, int lot, Payment payment) {
        Signer signer = network.keys().account(payment.from());
        var body = new TransactionBody(
                TransactionBody.networkTag(network.genesis()),
                key(run, payment).id(),
                payment.from(),
                List.of(signer.publicKey()),
                List.of(payment.transfer()),
                Bytes.EMPTY);
        journal.signOnce(
                run + "/" + lot, new byte[0], () -> List.of(Transaction.signAlone(network.genesis(), body, signer)));
    }

    private void forget(String run, Payment payment) {
        settled.add(new ForgottenTransaction(new Entry(
                Hash.ZERO,
                payment.from(),
                0,
                0,
                1,
                NOW_MILLIS,
                0,
                key(run, payment),
                0,
                Entry.Kind.TRANSFER,
                payment.to(),
                -5,
                0,
                0,
                0,
                payment.reference())));
    }

    private TransactionKey key(String run, Payment payment) {
        long fingerprint = shown().fingerprintOf(run);
        return new TransactionKey(
                payment.from(),
                IDS.id(payment.from(), nowMillis, fingerprint, ForgottenRuns.serial(serial++, payment)),
                Hash.ZERO);
    }

    private String recoveredName() {
        return shown().names().getFirst();
    }

    private Reconciliation tally(String run, Payment... file) {
        return new PaymentRun(matcher(file).filedAs(run), journal, network.genesis(), shown(file)).tally(rows(file));
    }

    private PaymentRunMatcher matcher(Payment... file) {
        return new PaymentRunMatcher(
                dir, Path.of("a.csv"), rows(file), Optional.of(shown(file)), Optional.of(new JournalledRuns(journal)));
    }

    private ForgottenRuns shown(Payment... file) {
        return new ForgottenRuns(IDS, settled, refused, rows(file), (_, _) -> false);
    }

    private static List<PaymentRow> rows(Payment... payments) {
        return Stream.of(payments)
                .map(payment -> new PaymentRow(2, payment, new AssetId(0, "UNIT"), 0))
                .toList();
    }

    private static Payment payment(long from, long to) {
        return new Payment(new Operation.Transfer(from, to, 5), "", Bytes.EMPTY);
    }
}
