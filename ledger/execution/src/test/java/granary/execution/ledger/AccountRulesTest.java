package granary.execution.ledger;

import static granary.execution.ledger.Fixture.UNIT;
import static granary.execution.ledger.Market.BANK;
import static granary.execution.ledger.Market.CASH;
import static granary.execution.ledger.Market.COOPERATIVE;
import static granary.execution.ledger.Market.GOODS;
import static granary.execution.ledger.Market.NO_ACCOUNT;
import static granary.execution.ledger.Market.WHEAT;
import static granary.execution.ledger.Market.close;
import static granary.execution.ledger.Market.freeze;
import static granary.execution.ledger.Market.keys;
import static granary.execution.ledger.Market.open;
import static granary.execution.ledger.Market.thaw;
import static granary.protocol.state.Outcome.ACCOUNT_CLOSED;
import static granary.protocol.state.Outcome.ACCOUNT_FROZEN;
import static granary.protocol.state.Outcome.ACCOUNT_IN_USE;
import static granary.protocol.state.Outcome.ALREADY_EXISTS;
import static granary.protocol.state.Outcome.CONFLICT;
import static granary.protocol.state.Outcome.MISSING_SIGNER;
import static granary.protocol.state.Outcome.NOT_PERMITTED;
import static granary.protocol.state.Outcome.REGISTER_FULL;
import static granary.protocol.state.Outcome.SETTLED;
import static granary.protocol.state.Outcome.UNKNOWN_ACCOUNT;
import static granary.protocol.state.Outcome.UNKNOWN_ASSET;
import static granary.protocol.state.Outcome.UNKNOWN_ORIGIN;
import static granary.protocol.state.Outcome.WRONG_KEY;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.RecordLimits;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Operation.DefineAsset;
import granary.protocol.transaction.Operation.PlaceHold;
import granary.protocol.transaction.Operation.Rekey;
import granary.protocol.transaction.Operation.Transfer;
import granary.protocol.transaction.Origins;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class AccountRulesTest {
    private final Market market = new Market();

    @Test
    void memberOpensOnlyItsOwnNumbersAndEachOnce() {
        assertThat(market.by(BANK).run(open(5, UNIT))).isEqualTo(ALREADY_EXISTS);
        assertThat(market.by(BANK).run(open(-1, UNIT))).isEqualTo(NOT_PERMITTED);
        assertThat(market.by(COOPERATIVE).run(open(Origins.ACCOUNT_LIMIT, UNIT)))
                .isEqualTo(NOT_PERMITTED);
        assertThat(market.by(BANK).run(open(6, UNIT))).isEqualTo(MISSING_SIGNER);
        assertThat(market.by(BANK).run(open(7, CASH))).isEqualTo(UNKNOWN_ASSET);

        market.by(BANK).settle(open(Origins.ACCOUNT_LIMIT - 1, UNIT), open(7, UNIT));

        assertThat(market.by(BANK).run(open(7, UNIT))).isEqualTo(ALREADY_EXISTS);
        assertThat(market.by(BANK).run(open(9, UNIT), open(9, UNIT))).isEqualTo(ALREADY_EXISTS);
        assertThat(market.book(1).highestAccount()).isEqualTo(Origins.ACCOUNT_LIMIT - 1);
    }

    @Test
    void accountCanBeOpenedFundedAndSpentFromAtOnceButIsNoOriginYet() {
        Operation[] steps = {open(6, UNIT), new Transfer(0, 6, 50), new Transfer(6, 1, 20)};

        assertThat(market.by(6, 0, COOPERATIVE).run(steps)).isEqualTo(UNKNOWN_ORIGIN);
        assertThat(market.by(0, COOPERATIVE).run(steps)).isEqualTo(MISSING_SIGNER);
        market.by(0, 6, COOPERATIVE).settle(steps);

        assertThat(market.account(6).balance()).isEqualTo(30);
    }

    @Test
    void frozenAccountNeitherPaysNorIsPaidUntilItsMemberThawsIt() {
        assertThat(market.by(0, BANK).run(freeze(0))).isEqualTo(MISSING_SIGNER);
        market.by(COOPERATIVE).settle(freeze(0));

        assertThat(market.by(0).run(new Transfer(0, 1, 1))).isEqualTo(ACCOUNT_FROZEN);
        assertThat(market.by(1).run(new Transfer(1, 0, 1))).isEqualTo(ACCOUNT_FROZEN);
        assertThat(market.by(0).run(thaw(0))).isEqualTo(MISSING_SIGNER);

        market.by(COOPERATIVE).settle(thaw(0));
        market.by(0).settle(new Transfer(0, 1, 1));
    }

    @Test
    void closingNeedsAnEmptyAccountAndIsFinal() {
        assertThat(market.by(COOPERATIVE).run(close(0))).isEqualTo(ACCOUNT_IN_USE);
        assertThat(market.by(COOPERATIVE).run(close(NO_ACCOUNT))).isEqualTo(UNKNOWN_ACCOUNT);
        market.by(COOPERATIVE, 0).settle(new Transfer(0, 1, 1000), close(0), freeze(2));

        assertThat(market.by(1).run(new Transfer(1, 0, 1))).isEqualTo(ACCOUNT_CLOSED);
        assertThat(market.by(2).run(new Transfer(2, 0, 1))).isEqualTo(ACCOUNT_CLOSED);
        assertThat(market.by(COOPERATIVE).run(thaw(0))).isEqualTo(ACCOUNT_CLOSED);
        assertThat(market.by(COOPERATIVE).run(freeze(0))).isEqualTo(ACCOUNT_CLOSED);
        assertThat(market.by(0).run(new Rekey(0, keys(1, 70)))).isEqualTo(ACCOUNT_CLOSED);
    }

    @Test
    void settingTheStatusThatItHasMakesAnEntry() {
        market.by(COOPERATIVE).settle(thaw(0));

        assertThat(market.entries()).extracting(Entry::kind).containsExactly(Entry.Kind.THAW);
    }

    @Test
    void twoOfThreeKeysAreNeededAndTheOldOneCountsForNothing() {
        assertThat(market.by(COOPERATIVE).run(new Rekey(0, keys(1, 70)))).isEqualTo(MISSING_SIGNER);
        market.by(0).settle(new Rekey(0, keys(2, 70, 71, 72)));
        var payment = new Transfer(0, 1, 1);

        assertThat(market.by(0).run(payment)).isEqualTo(WRONG_KEY);
        assertThat(market.by(0, 71).run(payment)).isEqualTo(WRONG_KEY);
        assertThat(market.by(1, 0, 71).run(payment)).isEqualTo(MISSING_SIGNER);
        market.by(72, 70).as(0).settle(payment);
    }

    @Test
    void signaturesAreJudgedByTheKeysFromBeforeTheTransaction() {
        market.by(0).settle(new Rekey(0, keys(1, 70)), new Transfer(0, 1, 1));
        market.by(COOPERATIVE, 6).settle(open(6, UNIT), new Rekey(6, keys(1, 71)), new Rekey(6, keys(1, 72)));

        assertThat(market.account(6).keys()).isEqualTo(keys(1, 72));
    }

    @Test
    void thiefCannotRekeyAFrozenAccount() {
        market.by(COOPERATIVE).settle(freeze(0));

        assertThat(market.by(0).run(new Rekey(0, keys(1, 70)))).isEqualTo(ACCOUNT_FROZEN);
        market.by(0, COOPERATIVE).settle(new Rekey(0, keys(1, 70)));
    }

    @Test
    void accountThatIsRekeyedInTheMiddleOfABlockKeepsOneChain() {
        List<Outcome> outcomes = market.run(
                market.by(0).sign(new Transfer(0, 1, 1)),
                market.by(0).sign(new Transfer(0, 1, 2), new Rekey(0, keys(1, 70)), new Transfer(0, 1, 3)),
                market.by(1).sign(new Transfer(1, 0, 4)));

        assertThat(outcomes).containsOnly(SETTLED);
        assertThat(market.account(0).balance()).isEqualTo(998);
        assertThat(market.account(0).entries())
                .isEqualTo(market.entries().getLast().hash());
    }

    @Test
    void memberWithAllItsAccountsCanOpenNoMoreButCanDoAllElse() {
        var tight = new Market(new RecordLimits(4, 1));
        assertThat(tight.by(COOPERATIVE).run(open(6, UNIT), open(8, UNIT))).isEqualTo(REGISTER_FULL);
        tight.by(COOPERATIVE).settle(open(6, UNIT), close(6));

        assertThat(tight.by(COOPERATIVE).run(open(8, UNIT))).isEqualTo(REGISTER_FULL);
        tight.by(COOPERATIVE, 0)
                .settle(
                        new PlaceHold(0, 1, 1, 1, 1, PlaceHold.NEVER),
                        new DefineAsset(WHEAT, GOODS, 0),
                        freeze(0),
                        new Rekey(0, keys(1, 70)));
        tight.by(BANK).settle(open(7, UNIT));
    }

    @Test
    void everyKindOfOriginUsesAnIdOnceAndOnlyItsOwn() {
        long far = (1L << 42) + 1;
        market.by(BANK).settle(open(far, UNIT));
        TransactionId id = market.fixture.idAt(market.now());
        List<Long> origins = List.of(1L, far, Origins.ofMember(0), Origins.ofMember(1));
        List<Long> signers = List.of(1L, far, COOPERATIVE, BANK);
        Function<Long, Transaction[]> paying = amount -> origins.stream()
                .map(origin -> market.fixture.transaction(id, origin, signers, List.of(new Transfer(1, 2, amount))))
                .toArray(Transaction[]::new);

        assertThat(market.run(paying.apply(1L))).hasSize(4).containsOnly(SETTLED);
        assertThat(market.run(paying.apply(1L))).isEmpty();
        assertThat(market.run(paying.apply(2L))).hasSize(4).containsOnly(CONFLICT);
        assertThat(market.by(COOPERATIVE).as(Origins.ofMember(1)).run(thaw(0))).isEqualTo(WRONG_KEY);
        assertThat(market.by(COOPERATIVE).as(Origins.ofMember(2)).run(thaw(0))).isEqualTo(UNKNOWN_ORIGIN);
    }
}
