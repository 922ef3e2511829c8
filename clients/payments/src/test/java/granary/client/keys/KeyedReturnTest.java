package granary.client.keys;

import static granary.client.SampleGenesis.GENESIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.client.SampleGenesis;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signer;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.state.Entry;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.PaymentEvidence;
import granary.protocol.transaction.PaymentId;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** B3219. Each try of a return has other evidence. */
class KeyedReturnTest {
    private static final Signer FARMER = SampleGenesis.signer("farmer");
    private static final Claimant CLAIMANT = new Claimant(GENESIS, 0, SampleGenesis.signer("client"), KeyLog.REQUESTS);
    private static final ApplicationKeys NAMES = new ApplicationKeys(CLAIMANT.secret());
    private static final PaymentId PAYMENT = new PaymentId(1, TransactionId.at(1000, new SplittableRandom(1)), 0);
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final FakeKeyLedger ledger = new FakeKeyLedger();
    private final List<Entry> entries = new ArrayList<>();

    @TempDir
    Path folder;

    @Test
    void aRetryWithNewerEvidenceGetsTheFirstAnswer() {
        KeyUse first = submit(back(40, 1), "short");

        assertRetriesGet(first);
    }

    @Test
    void soDoesTheRetryOfAKeyThatRelease05Used() {
        Fingerprint stored = CLAIMANT.secret()
                .fingerprint(
                        "application", out -> out.i64(0).u8(1).put(back(40, 1)).text("short"));
        KeyUse first;
        try (var keys = PaymentKeys.open(folder, ledger, CLAIMANT)) {
            first = ((KeyAnswer.Used) keys.use(List.of(NAMES.key("a")), PaymentKeys.within(TIMEOUT), attempt -> {
                                var body = new TransactionBody(
                                        TransactionBody.networkTag(GENESIS),
                                        attempt.newId(),
                                        0,
                                        List.of(FARMER.publicKey()),
                                        List.of(back(40, 1)),
                                        "short",
                                        Bytes.EMPTY,
                                        attempt.claim(0, stored));
                                return Transaction.signTogether(GENESIS, List.of(body), List.of(FARMER));
                            })
                            .getFirst())
                    .use();
        }
        assertThat(submit(back(40, 1), "short")).isEqualTo(first);
        entries.addAll(List.of(entryOf(first, 0, -40), entryOf(first, 1, 40)));

        assertRetriesGet(first);
    }

    /** B3376. The transfer is between other accounts, so the return's own entries are the same. */
    @Test
    void aRequestThatLeavesOutAnOperationIsAnother() {
        KeyUse first = submit(List.of(back(40, 1), new Operation.Transfer(2, 3, 5)), "short");
        entries.addAll(List.of(entryOf(first, 0, -40), entryOf(first, 1, 40)));

        assertThatThrownBy(() -> submit(back(40, 2), "short")).isInstanceOf(KeyedPayer.KeyReusedException.class);
    }

    private void assertRetriesGet(KeyUse first) {
        assertThat(submit(back(40, 2), "short")).isEqualTo(first);
        assertThatThrownBy(() -> submit(back(41, 2), "short")).isInstanceOf(KeyedPayer.KeyReusedException.class);
        assertThatThrownBy(() -> submit(back(40, 2), "wet")).isInstanceOf(KeyedPayer.KeyReusedException.class);
        assertThat(ledger.usesOf(NAMES.key("a"))).containsExactly(first);
    }

    private KeyUse submit(Operation operation, String reference) {
        return submit(List.of(operation), reference);
    }

    private KeyUse submit(List<Operation> operations, String reference) {
        var stored = new StoredReturns((account, timeMillis, _) -> entries.stream()
                .filter(entry -> entry.account() == account && entry.timeMillis() == timeMillis)
                .toList());
        try (var payer = new KeyedPayer(folder, ledger, stored, CLAIMANT)) {
            return ((KeyAnswer.Used) payer.submit("a", 0, operations, reference, List.of(FARMER), TIMEOUT)).use();
        }
    }

    private static Operation.Return back(long amount, int sealHeight) {
        Bytes attested = Bytes.wrap(new byte[] {(byte) sealHeight});
        return new Operation.Return(0, 1, amount, PAYMENT, 7, new PaymentEvidence(Bytes.EMPTY, attested, List.of()));
    }

    private static Entry entryOf(KeyUse use, long account, long amount) {
        return new Entry(
                Hash.ZERO,
                account,
                0,
                0,
                use.height(),
                use.timeMillis(),
                0,
                use.transaction(),
                0,
                Entry.Kind.RETURN,
                1 - account,
                amount,
                0,
                100,
                0,
                PAYMENT + " short");
    }
}
