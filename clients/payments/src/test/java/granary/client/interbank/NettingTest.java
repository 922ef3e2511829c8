package granary.client.interbank;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Hash;
import granary.protocol.register.Account;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Operation.Transfer;
import granary.protocol.transaction.TransactionBody;
import granary.testkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Five banks that all owe each other. An account's number is its member's times 10, plus its issuer's. */
class NettingTest {
    private static final int BANKS = 5;
    private static final int EXCHANGE = 9;
    private static final Keyring KEYS =
            Keyring.of(Ed25519.SCHEME.signer(new byte[32]).publicKey());

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void everyClaimIsHandedBackAndEveryBankIsPaidWhatItWasOwedLessWhatItOwed() {
        for (int day = 0; day < 200; day++) {
            NettingScheme scheme = aDay();
            Netting netting = Netting.of(scheme, Set.of());
            long[] change = changes(netting.operations());

            var due = new long[BANKS];
            for (Account claim : scheme.claims()) {
                assertThat(change[(int) claim.number()]).isEqualTo(-claim.balance());
                due[claim.member()] += claim.balance();
                due[claim.asset().member()] -= claim.balance();
            }
            for (int bank = 0; bank < BANKS; bank++) {
                assertThat(change[bank * 10 + EXCHANGE]).isEqualTo(due[bank]);
            }
            assertThat(Netting.in(netting.operations(), scheme)).isPresent();
        }
    }

    @Test
    void noNettingWithOneTransferChangedDroppedOrRepeatedIsRecognised() {
        NettingScheme scheme = aDay();
        List<Operation> fair = Netting.of(scheme, Set.of()).operations();

        for (int step = 0; step < fair.size(); step++) {
            var honest = (Transfer) fair.get(step);
            List<List<Operation>> replacements = List.of(
                    List.of(),
                    List.of(honest, honest),
                    List.of(new Transfer(honest.from(), honest.to(), honest.amount() + 1)),
                    List.of(new Transfer(honest.from(), honest.to() + 10, honest.amount())),
                    List.of(new Transfer(honest.from() + 10, honest.to(), honest.amount())));
            for (List<Operation> replacement : replacements) {
                var bent = new ArrayList<>(fair);
                bent.remove(step);
                bent.addAll(step, replacement);
                assertThat(Netting.in(bent, scheme))
                        .as("%s for %s", replacement, honest)
                        .isEmpty();
            }
        }
    }

    @Test
    void aBankThatIsLeftOutNeitherPaysNorIsPaid() {
        List<Operation> operations = Netting.of(aDay(), Set.of(2)).operations();

        assertThat(operations)
                .isNotEmpty()
                .map(Transfer.class::cast)
                .noneMatch(transfer -> transfer.from() / 10 == 2 || transfer.to() / 10 == 2);
    }

    @Test
    void leavingOutAMemberThatIsNotInTheSchemeIsAMistake() {
        assertThatThrownBy(() -> Netting.of(aDay(), Set.of(2, 99))).hasMessageContaining("member 99");
    }

    /** In the control, each bank has one key for all its routes. Every bank has another for its settlement account. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @KnownBug(value = "B3367", failsWith = "the keys that must sign", controls = 1)
    void fiveBanksNetInOneTransaction(boolean keyForEachRoute) {
        assertThat(Netting.of(aDay(), Set.of()).operations().stream()
                        .map(operation -> ((Transfer) operation).from())
                        .map(payer -> keyForEachRoute || payer % 10 == EXCHANGE ? payer : payer / 10 * 10)
                        .distinct())
                .as("the keys that must sign")
                .hasSizeLessThanOrEqualTo(TransactionBody.MAX_SIGNERS);
    }

    private NettingScheme aDay() {
        var settlement = new TreeMap<Integer, Account>();
        var own = new TreeMap<Integer, Account>();
        var claims = new ArrayList<Account>();
        for (int bank = 0; bank < BANKS; bank++) {
            settlement.put(bank, account(bank, EXCHANGE));
            own.put(bank, account(bank, bank));
            for (int debtor = 0; debtor < BANKS; debtor++) {
                if (debtor != bank) {
                    claims.add(account(bank, debtor));
                }
            }
        }
        return new NettingScheme(new AssetId(EXCHANGE, "USD"), settlement, own, claims);
    }

    private Account account(int member, int issuer) {
        return new Account(
                member * 10L + issuer,
                member,
                new AssetId(issuer, "USD"),
                AccountStatus.OPEN,
                false,
                KEYS,
                random.nextLong(1000),
                0,
                Hash.ZERO);
    }

    private static long[] changes(List<Operation> operations) {
        var change = new long[BANKS * 10];
        for (Operation operation : operations) {
            var transfer = (Transfer) operation;
            change[(int) transfer.from()] -= transfer.amount();
            change[(int) transfer.to()] += transfer.amount();
        }
        return change;
    }
}
