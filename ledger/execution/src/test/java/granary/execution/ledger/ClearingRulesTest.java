package granary.execution.ledger;

import static granary.execution.ledger.Market.BANK;
import static granary.execution.ledger.Market.CASH;
import static granary.execution.ledger.Market.COOPERATIVE;
import static granary.execution.ledger.Market.FULL_ACCOUNT;
import static granary.execution.ledger.Market.NO_ACCOUNT;
import static granary.execution.ledger.Market.freeze;
import static granary.execution.ledger.Market.open;
import static granary.protocol.state.Outcome.ACCOUNT_FROZEN;
import static granary.protocol.state.Outcome.BAD_AMOUNT;
import static granary.protocol.state.Outcome.FROZEN_BY_ISSUER;
import static granary.protocol.state.Outcome.HOLD_EXPIRED;
import static granary.protocol.state.Outcome.HOLD_SPENT;
import static granary.protocol.state.Outcome.INSUFFICIENT_FUNDS;
import static granary.protocol.state.Outcome.MISSING_SIGNER;
import static granary.protocol.state.Outcome.NO_CONSENT;
import static granary.protocol.state.Outcome.OVERFLOW;
import static granary.protocol.state.Outcome.UNBALANCED;
import static granary.protocol.state.Outcome.UNKNOWN_ACCOUNT;
import static granary.protocol.state.Outcome.WRONG_ASSET;
import static granary.protocol.state.Outcome.WRONG_HOLD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import granary.protocol.batch.BatchBytes;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.register.Hold;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.state.RefusedStep;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.Consent;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.IssuerPowers;
import granary.protocol.transaction.NetPosition;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Operation.Clear;
import granary.protocol.transaction.Operation.PlaceHold;
import granary.protocol.transaction.Operation.Transfer;
import granary.protocol.transaction.PaymentEvidence;
import granary.protocol.transaction.PaymentId;
import granary.protocol.transaction.Transaction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Account 4 is the house, and accounts 0 to 3 trade. In cash, 7 is the house, 9 owes and 11 is owed. */
@ParameterizedClass
@ValueSource(ints = {ProtocolVersions.THIRD, ProtocolVersions.FOURTH})
class ClearingRulesTest {
    private static final long HOUSE = Market.EMPTY_ACCOUNT;

    private final Market market;
    private final int version;

    ClearingRulesTest(int version) {
        this.version = version;
        market = new Market(RecordLimits.STANDARD, version);
    }

    @Test
    void debtsArePaidFromHoldsWhichEndAndGiveBackTheRest() {
        HoldId first = cover(0, 300);
        HoldId second = cover(1, 50);
        market.by(0).settle(new Transfer(0, 3, 700));
        market.by(COOPERATIVE).settle(freeze(0));

        market.by(HOUSE).settle(clear(with(0, -120, first), with(1, 20, second), gets(2, 100)));

        assertThat(market.entries())
                .allMatch(entry -> entry.kind() == Entry.Kind.CLEARING && entry.counterparty() == HOUSE)
                .noneMatch(Entry::isPaymentReceived)
                .extracting(Entry::account, Entry::amount, Entry::heldAmount, Entry::balance)
                .containsExactly(tuple(0L, 180L, -300L, 180L), tuple(1L, 70L, -50L, 1020L), tuple(2L, 100L, 0L, 1100L));
        assertThat(Stream.of(first, second)
                        .map(id -> Objects.requireNonNull(market.hold(id)).state()))
                .containsExactly(Hold.State.POSTED, Hold.State.RELEASED);
    }

    @Test
    void theSamePositionsNeverSettleTwice() {
        NetPosition debt = with(0, -1, cover(0, 300));
        assertRefused(HOLD_SPENT, 0, 0, clear(debt, debt, gets(1, 2)));
        market.by(HOUSE).settle(clear(debt, gets(1, 1)));
        assertRefused(HOLD_SPENT, 0, 0, clear(debt, gets(1, 1)));
    }

    @Test
    void positionsMustAddUpToExactlyZero() {
        HoldId hold = cover(0, 300);
        assertRefused(UNBALANCED, 0, HOUSE, clear(with(0, -100, hold), gets(1, 101)));
        assertRefused(UNBALANCED, 0, HOUSE, clear(with(0, -100, hold), gets(1, 99)));
        assertRefused(
                UNBALANCED,
                0,
                HOUSE,
                clear(gets(0, Long.MAX_VALUE - 5000), gets(1, Long.MAX_VALUE - 5000), gets(2, 10_002)));
    }

    @Test
    void aDebtorPaysOnlyFromItsHoldAndOneThatIsShortStopsEveryAsset() {
        HoldId cash = openCash();
        HoldId hold = cover(0, 300);
        var inCash = new Clear(7, List.of(with(9, -10, cash), gets(11, 10)));
        assertRefused(INSUFFICIENT_FUNDS, 1, 0, inCash, clear(gets(1, 301), with(0, -301, hold)));
        assertRefused(INSUFFICIENT_FUNDS, 0, 2, clear(gets(1, 1), gets(2, -1)));
        assertRefused(
                INSUFFICIENT_FUNDS, 0, 0, clear(with(0, Long.MIN_VALUE, hold), gets(1, Long.MAX_VALUE), gets(2, 1)));
        market.by(HOUSE, 7).settle(inCash, clear(gets(1, 300), with(0, -300, hold)));
    }

    @Test
    void onlyTheHouseClearsAndOnlyWithHoldsThatItGovernsAlone() {
        Clear sound = clear(with(0, -1, cover(0, 10)), gets(1, 1));
        assertThat(market.by(0, 1).run(sound)).isEqualTo(MISSING_SIGNER);
        for (PlaceHold terms : List.of(
                new PlaceHold(0, 1, 10, HOUSE, HOUSE, PlaceHold.NEVER),
                new PlaceHold(0, HOUSE, 10, 1, HOUSE, PlaceHold.NEVER),
                new PlaceHold(0, HOUSE, 10, HOUSE, 1, PlaceHold.NEVER))) {
            assertRefused(WRONG_HOLD, 0, 0, clear(with(0, -1, market.by(0).place(terms)), gets(1, 1)));
        }
        assertRefused(WRONG_HOLD, 0, 2, clear(with(2, -1, cover(0, 10)), gets(1, 1)));
        HoldId brief = market.by(0).place(new PlaceHold(0, HOUSE, 10, HOUSE, HOUSE, market.now() + 1));
        assertRefused(HOLD_EXPIRED, 0, 0, clear(with(0, -1, brief), gets(1, 1)));
        market.by(COOPERATIVE).settle(freeze(HOUSE));
        assertRefused(ACCOUNT_FROZEN, 0, HOUSE, sound);
    }

    @Test
    void aPositionNeedsAnAccountOfTheSameAsset() {
        openCash();
        NetPosition debt = with(0, -200, cover(0, 300));
        assertRefused(WRONG_ASSET, 0, 11, clear(debt, gets(11, 200)));
        assertRefused(UNKNOWN_ACCOUNT, 0, NO_ACCOUNT, clear(debt, gets(NO_ACCOUNT, 200)));
        assertRefused(BAD_AMOUNT, 0, 3, clear(debt, gets(2, 200), gets(3, 0)));
    }

    @Test
    void aClearingIsNoWayRoundAnIssuer() {
        var inCash = new Clear(7, List.of(with(9, -10, openCash()), gets(11, 10)));
        for (long account : List.of(7L, 9L)) {
            market.by(1).settle(new Operation.SetIssuerFreeze(CASH, account, true));
            assertRefused(FROZEN_BY_ISSUER, 0, account, inCash);
            market.by(1).settle(new Operation.SetIssuerFreeze(CASH, account, false));
        }
    }

    /** B3206. */
    @Test
    void aCreditorThatCannotBePaidStopsNobodyFromVersion4On() {
        openCash();
        market.by(1).settle(new Operation.Issue(CASH, 9, 100));
        market.by(BANK).settle(freeze(11));
        assertStopsOnlyVersion3(ACCOUNT_FROZEN);
        market.by(BANK).settle(new Operation.SetStatus(11, AccountStatus.OPEN));
        market.by(1).settle(new Operation.SetIssuerFreeze(CASH, 11, true));
        assertStopsOnlyVersion3(FROZEN_BY_ISSUER);
        market.by(1)
                .settle(
                        new Operation.SetIssuerFreeze(CASH, 11, false),
                        new Operation.SetAccountConsent(CASH, 11, Consent.WITHDRAWN));
        assertStopsOnlyVersion3(NO_CONSENT);
        market.by(BANK).settle(new Operation.SetStatus(11, AccountStatus.CLOSED));
        assertStopsOnlyVersion3(Outcome.ACCOUNT_CLOSED);
    }

    /** B3206. */
    @Test
    void aFullCreditorGetsItsHoldBackAndTheHouseKeepsTheRest() {
        Clear clear = clear(
                with(0, -200, cover(0, 300)), gets(FULL_ACCOUNT, 100), with(FULL_ACCOUNT, 100, cover(FULL_ACCOUNT, 7)));
        if (version == ProtocolVersions.THIRD) {
            assertRefused(OVERFLOW, 0, FULL_ACCOUNT, clear);
            return;
        }
        // A later step is not blamed on the creditor that was passed over.
        assertRefused(UNBALANCED, 1, HOUSE, clear, clear(gets(2, 2)));
        assertRefused(INSUFFICIENT_FUNDS, 1, 3, clear, clear(with(3, -2, cover(3, 1)), gets(2, 2)));

        market.by(HOUSE).settle(clear);

        assertThat(market.entries())
                .extracting(Entry::account, Entry::counterparty, Entry::amount, Entry::heldAmount)
                .containsExactly(
                        tuple(0L, HOUSE, 100L, -300L),
                        tuple(FULL_ACCOUNT, HOUSE, 100L, 0L),
                        tuple(FULL_ACCOUNT, HOUSE, 7L, -7L),
                        tuple(HOUSE, FULL_ACCOUNT, 100L, 0L));
    }

    @Test
    void noHouseKeepsMoreThanAnAccountCanHold() {
        HoldId hold = market.by(0).place(new PlaceHold(0, FULL_ACCOUNT, 100, FULL_ACCOUNT, FULL_ACCOUNT, 0));
        market.by(0).settle(new Transfer(0, FULL_ACCOUNT, 1));
        market.by(BANK).settle(freeze(1));

        assertThat(market.by(FULL_ACCOUNT).run(new Clear(FULL_ACCOUNT, List.of(with(0, -100, hold), gets(1, 100)))))
                .isEqualTo(version == ProtocolVersions.THIRD ? ACCOUNT_FROZEN : OVERFLOW);
    }

    /** B3371. The seller would otherwise give its goods, while the buyer, who is the house, kept the price. */
    @Test
    void aTradeWithOtherOperationsIsRefusedWholeIfItsClearingCannotPay() {
        var price = new Clear(7, List.of(with(9, -10, openCash()), gets(11, 10)));
        market.by(BANK).settle(freeze(11));

        assertRefused(ACCOUNT_FROZEN, 1, 11, new Transfer(0, 1, 5), price);
    }

    /** B3392. The buyer and the seller each have a house of their own. */
    @Test
    void aTradeThroughHousesWithDifferentKeysIsRefusedWholeIfOneCannotPay() {
        var price = new Clear(7, List.of(with(9, -10, openCash()), gets(11, 10)));
        Clear goods = clear(with(0, -1, cover(0, 1)), gets(1, 1));
        market.by(BANK).settle(freeze(11));

        assertRefused(ACCOUNT_FROZEN, 1, 11, goods, price);
    }

    /** Account 11 cannot be paid, and account 1, in another asset, can. Both houses are one exchange's. */
    private void assertStopsOnlyVersion3(Outcome refusal) {
        market.by(7, HOUSE).settle(new Operation.Rekey(7, Market.keys(1, HOUSE)));
        HoldId cash = market.by(9).place(new PlaceHold(9, 7, 10, 7, 7, PlaceHold.NEVER));
        Operation[] day = {
            new Clear(7, List.of(with(9, -10, cash), gets(11, 10))), clear(with(0, -1, cover(0, 1)), gets(1, 1))
        };
        if (version == ProtocolVersions.THIRD) {
            assertRefused(refusal, 0, 11, day);
            return;
        }
        market.by(HOUSE).settle(day);
        assertThat(market.entries())
                .extracting(Entry::account, Entry::counterparty, entry -> entry.amount() + entry.heldAmount())
                .containsExactly(tuple(9L, 7L, -10L), tuple(7L, 11L, 10L), tuple(0L, HOUSE, -1L), tuple(1L, HOUSE, 1L));
    }

    @Test
    void aThousandPositionsFitAndTheLastCanBeNamed() {
        var positions = new ArrayList<NetPosition>();
        Operation[] holds = Collections.nCopies(27, new PlaceHold(0, HOUSE, 1, HOUSE, HOUSE, PlaceHold.NEVER))
                .toArray(Operation[]::new);
        while (positions.size() < 999) {
            market.by(0, COOPERATIVE).settle(holds);
            market.entries().forEach(entry -> positions.add(with(0, -1, HoldId.of(entry.transaction(), entry.step()))));
        }
        positions.add(gets(NO_ACCOUNT, 999));
        assertRefused(UNKNOWN_ACCOUNT, 0, NO_ACCOUNT, new Clear(HOUSE, positions));

        positions.set(999, gets(1, 999));
        var full = new Clear(HOUSE, positions);
        Transaction signed = market.by(HOUSE).sign(full);
        assertThat(BatchBytes.workOf(Transaction.parse(signed.bytes()))).isEqualTo(1000);
        assertThatThrownBy(() -> market.by(HOUSE).sign(full, clear(gets(1, 1)))).isInstanceOf(MalformedException.class);
        var evidence = new PaymentEvidence(Bytes.EMPTY, Bytes.EMPTY, List.of());
        var back = new Operation.Return(0, 1, 1, PaymentId.of(signed.key(), 0), 0, evidence);
        assertThatThrownBy(() -> market.by(HOUSE).sign(full, back)).hasMessageContaining("clearings or returns");
        assertThat(market.run(signed)).containsExactly(Outcome.SETTLED);
        assertThat(market.account(1).balance()).isEqualTo(1999);
    }

    @Test
    void anyRefusalNamesItsStepAndItsAccount() {
        var legs = new ArrayList<Operation>(Collections.nCopies(31, new Transfer(HOUSE, 0, 1)));
        market.by(0).settle(new Transfer(0, HOUSE, 31));
        legs.add(new Transfer(HOUSE, 1, 1));
        assertRefused(INSUFFICIENT_FUNDS, 31, HOUSE, legs.toArray(Operation[]::new));
        assertRefused(OVERFLOW, 1, FULL_ACCOUNT, new Transfer(HOUSE, 0, 1), new Transfer(0, FULL_ACCOUNT, 101));

        List<Operation> posting = List.of(new Operation.PostHold(cover(0, 10), 1));
        assertThat(market.by(BANK).run(posting.getFirst())).isEqualTo(MISSING_SIGNER);
        assertThat(refused().roleIn(posting)).contains("payee");
        assertThat(market.by(0).as(1).run(posting.getFirst())).isEqualTo(Outcome.WRONG_KEY);
        assertThat(market.results().getFirst().refusedStep()).isNull();
    }

    private void assertRefused(Outcome outcome, int step, long account, Operation... operations) {
        assertThat(market.by(HOUSE, 7, 0).run(operations)).isEqualTo(outcome);
        assertThat(refused().step()).isEqualTo(step);
        assertThat(refused().accountIn(List.of(operations))).contains(account);
    }

    private RefusedStep refused() {
        return Objects.requireNonNull(market.results().getFirst().refusedStep());
    }

    private HoldId openCash() {
        market.by(BANK, 1)
                .settle(
                        new Operation.DefineAsset(CASH, Market.GOODS, 1, IssuerPowers.CONSENT_AND_FREEZE),
                        open(7, CASH),
                        open(9, CASH),
                        open(11, CASH),
                        new Operation.Issue(CASH, 9, 100));
        return market.by(9).place(new PlaceHold(9, 7, 100, 7, 7, PlaceHold.NEVER));
    }

    private HoldId cover(long account, long amount) {
        return market.by(account).place(new PlaceHold(account, HOUSE, amount, HOUSE, HOUSE, PlaceHold.NEVER));
    }

    private static Clear clear(NetPosition... positions) {
        return new Clear(HOUSE, List.of(positions));
    }

    private static NetPosition with(long account, long amount, HoldId hold) {
        return new NetPosition(account, amount, Optional.of(hold));
    }

    private static NetPosition gets(long account, long amount) {
        return new NetPosition(account, amount, Optional.empty());
    }
}
