package granary.cli.pay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.client.journal.ForgottenIndex;
import granary.client.journal.ForgottenTransaction;
import granary.client.journal.TaggedIds;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.state.Result;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The feeds have shown transfers of 5 from account 1 to account 2, and a file asks for one such payment. */
class ForgottenRunsTest {
    private static final TaggedIds IDS = new TaggedIds(Hash.ZERO);
    private static final long NOW_MILLIS = 1_800_000_000_000L;
    private static final Payment PAYMENT = new Payment(new Operation.Transfer(1, 2, 5), "", Bytes.EMPTY);
    private static final List<PaymentRow> ROWS = List.of(new PaymentRow(2, PAYMENT, new AssetId(0, "UNIT"), 0));

    @TempDir
    Path dir;

    @Test
    void aTransferWhoseRandomIdPassesTheJournalsCheckHasNotPaidTheFile() {
        var random = new SplittableRandom(1);
        Stream<TransactionId> byChance = Stream.generate(() -> TransactionId.at(NOW_MILLIS, random))
                .filter(id -> id.equals(IDS.id(1, NOW_MILLIS, IDS.fingerprintIn(keyOf(id)), TaggedIds.serialIn(id))))
                .limit(8);

        assertThat(runOfTheFile(shown(byChance))).doesNotStartWith("recovered-");
    }

    /** One id in 2^24 has the form of a run's. Its serial number is then random too. */
    @Test
    void aLoneTransferWhoseRandomIdHasTheFormOfARunsIsNotTakenForTheFileUnasked() {
        long fingerprint = shown(Stream.empty()).fingerprintOf("by chance");
        ForgottenRuns runs = shown(Stream.of(IDS.id(1, NOW_MILLIS, fingerprint, ForgottenRuns.serial(4711, PAYMENT))));

        assertThatThrownBy(() -> runOfTheFile(runs)).hasMessageContaining("add --run and a new name");
    }

    @Test
    void aRunWhoseNameIsLostHasPaidTheFile() {
        long fingerprint = shown(Stream.empty()).fingerprintOf("march");
        ForgottenRuns runs = shown(Stream.of(IDS.id(1, NOW_MILLIS, fingerprint, ForgottenRuns.serial(0, PAYMENT))));

        assertThat(runOfTheFile(runs)).startsWith("recovered-");
        assertThat(runs.paymentsOf(runOfTheFile(runs))).containsExactly(PAYMENT);
        assertThat(runs.paymentsOf("march")).containsExactly(PAYMENT);
    }

    /** A run that met a change of its payer's keys looks the same as one that a stranger has made up by trial. */
    @Test
    void aLostRunThatWasOnlyRefusedMakesItsPayersFilesAskForANameUntilItIsOnFile() {
        long fingerprint = shown(Stream.empty()).fingerprintOf("march");
        var refusal = new Result(keyOf(IDS.id(1, NOW_MILLIS, fingerprint, 0)), Outcome.WRONG_KEY);
        var runs = new ForgottenRuns(IDS, List.of(), List.of(refusal), ROWS, (_, _) -> false);
        assertThatThrownBy(() -> runOfTheFile(runs)).hasMessageContaining("add --run recovered-");

        new PaymentRunMatcher(dir, Path.of("other.csv"), List.of())
                .note(runs.names().getFirst(), true);

        assertThat(runOfTheFile(runs)).doesNotStartWith("recovered-");
    }

    @Test
    void onlyAnIdWithTheFingerprintOfARunIsStored() {
        var random = new SplittableRandom(1);
        long fingerprint = shown(Stream.empty()).fingerprintOf("march");
        ForgottenIndex index = ForgottenRuns.index(IDS);

        assertThat(index.fingerprintsOf(entryOf(IDS.id(1, NOW_MILLIS, fingerprint, 0))))
                .containsExactly(fingerprint);
        assertThat(Stream.generate(() -> entryOf(TransactionId.at(NOW_MILLIS, random)))
                        .limit(100))
                .allMatch(entry -> index.fingerprintsOf(entry).isEmpty());
    }

    private static Entry entryOf(TransactionId id) {
        return new Entry(Hash.ZERO, 0, 1, 0, 1, NOW_MILLIS, 0, keyOf(id), 0, Entry.Kind.TRANSFER, 2, -5, 0, 0, 0, "");
    }

    private String runOfTheFile(ForgottenRuns runs) {
        return new PaymentRunMatcher(dir, Path.of("a.csv"), ROWS, Optional.of(runs)).recognise();
    }

    private static ForgottenRuns shown(Stream<TransactionId> ids) {
        List<ForgottenTransaction> forgotten =
                ids.map(id -> new ForgottenTransaction(entryOf(id))).toList();
        return new ForgottenRuns(IDS, forgotten, List.of(), ROWS, (_, _) -> false);
    }

    private static TransactionKey keyOf(TransactionId id) {
        return new TransactionKey(1, id, Hash.ZERO);
    }
}
