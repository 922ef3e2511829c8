package granary.execution.ledger;

import static granary.execution.ledger.Market.BANK;
import static granary.execution.ledger.Market.COOPERATIVE;
import static granary.execution.ledger.Market.FULL_ACCOUNT;
import static granary.execution.ledger.Market.NO_ACCOUNT;
import static granary.execution.ledger.Market.close;
import static granary.execution.ledger.Market.freeze;
import static granary.execution.ledger.Market.keys;
import static granary.protocol.state.Outcome.ACCOUNT_FROZEN;
import static granary.protocol.state.Outcome.ACCOUNT_IN_USE;
import static granary.protocol.state.Outcome.BAD_AMOUNT;
import static granary.protocol.state.Outcome.HOLD_EXPIRED;
import static granary.protocol.state.Outcome.HOLD_SPENT;
import static granary.protocol.state.Outcome.INSUFFICIENT_FUNDS;
import static granary.protocol.state.Outcome.MISSING_SIGNER;
import static granary.protocol.state.Outcome.OVERFLOW;
import static granary.protocol.state.Outcome.SETTLED;
import static granary.protocol.state.Outcome.UNKNOWN_ACCOUNT;
import static granary.protocol.state.Outcome.UNKNOWN_HOLD;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.RecordLimits;
import granary.protocol.register.Hold;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Operation.PlaceHold;
import granary.protocol.transaction.Operation.PostHold;
import granary.protocol.transaction.Operation.Rekey;
import granary.protocol.transaction.Operation.ReleaseHold;
import granary.protocol.transaction.Operation.Transfer;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Account 0 sets amounts aside for account 1. Account 2 may post them, and account 3 release them. */
class HoldRulesTest {
    private final Market market = new Market();

    @Test
    void heldAmountCannotBeSpentAndIsPostedInParts() {
        HoldId hold = place(600, PlaceHold.NEVER);
        assertThat(market.by(0).run(new Transfer(0, 1, 401))).isEqualTo(INSUFFICIENT_FUNDS);

        market.by(2).settle(new PostHold(hold, 100));
        assertThat(market.entries())
                .map(entry -> List.of(entry.account(), entry.counterparty(), entry.amount(), entry.heldAmount()))
                .containsExactly(List.of(0L, 1L, 0L, -100L), List.of(1L, 0L, 100L, 0L));
        assertThat(market.by(2).run(new PostHold(hold, 501))).isEqualTo(INSUFFICIENT_FUNDS);
        assertThat(market.by(2).run(new PostHold(hold, 0))).isEqualTo(BAD_AMOUNT);
        market.by(2).settle(new PostHold(hold, 500));

        assertThat(market.by(2).run(new PostHold(hold, 1))).isEqualTo(HOLD_SPENT);
        assertThat(market.by(3).run(new ReleaseHold(hold))).isEqualTo(HOLD_SPENT);
        assertThat(market.account(1).balance()).isEqualTo(1600);
    }

    @Test
    void oneHoldCannotDrawOnAnother() {
        HoldId small = place(10, PlaceHold.NEVER);
        place(600, PlaceHold.NEVER);

        assertThat(market.by(2).run(new PostHold(small, 11))).isEqualTo(INSUFFICIENT_FUNDS);
    }

    @Test
    void onlyThoseNamedMayPostAndRelease() {
        HoldId hold = place(600, PlaceHold.NEVER);

        assertThat(market.by(0, 1, 3, BANK, COOPERATIVE).run(new PostHold(hold, 1)))
                .isEqualTo(MISSING_SIGNER);
        assertThat(market.by(0, 2, BANK, COOPERATIVE).run(new ReleaseHold(hold)))
                .isEqualTo(MISSING_SIGNER);
        assertThat(market.by(0, 1, 2, BANK).run(new ReleaseHold(hold))).isEqualTo(MISSING_SIGNER);
        market.by(2, 3).settle(new PostHold(hold, 100), new ReleaseHold(hold));

        assertThat(market.account(0).balance()).isEqualTo(900);
        assertThat(market.hold(hold).state()).isEqualTo(Hold.State.RELEASED);
    }

    @Test
    void placingIsCheckedLikeATransfer() {
        assertThat(market.by(1).run(terms(1, PlaceHold.NEVER))).isEqualTo(MISSING_SIGNER);
        assertThat(market.by(0).run(terms(1001, PlaceHold.NEVER))).isEqualTo(INSUFFICIENT_FUNDS);
        assertThat(market.by(0).run(new PlaceHold(0, 1, 1, NO_ACCOUNT, 3, 0))).isEqualTo(UNKNOWN_ACCOUNT);
        assertThat(market.by(0).run(new PlaceHold(0, 1, 1, 2, NO_ACCOUNT, 0))).isEqualTo(UNKNOWN_ACCOUNT);
        assertThat(market.by(0).run(terms(1, market.now()))).isEqualTo(HOLD_EXPIRED);
        assertThat(market.by(0).run(terms(1, -1))).isEqualTo(HOLD_EXPIRED);
    }

    @Test
    void holdCanBeUsedInTheTransactionThatPlacesIt() {
        TransactionId id = market.fixture.idAt(market.now());
        List<Operation> steps = List.of(terms(600, market.now() + 1), new PostHold(new HoldId(0, id, 0), 250));

        assertThat(market.run(market.fixture.transaction(id, 0, List.of(0L, 2L), steps)))
                .containsExactly(SETTLED);
        assertThat(market.account(0).held()).isEqualTo(350);
    }

    @Test
    void lienOutlastsWhateverTheDebtorAndItsMemberDo() {
        HoldId hold = place(1000, PlaceHold.NEVER);
        assertThat(market.by(COOPERATIVE).run(close(0))).isEqualTo(ACCOUNT_IN_USE);
        market.by(COOPERATIVE, 0).settle(new Rekey(0, keys(1, 70)), freeze(0));

        market.by(2).settle(new PostHold(hold, 100));
        market.by(3).settle(new ReleaseHold(hold));
    }

    @Test
    void frozenPayeePosterOrReleaserStopsItsPart() {
        HoldId hold = place(600, PlaceHold.NEVER);

        assertThat(market.by(2, BANK).run(freeze(1), new PostHold(hold, 1))).isEqualTo(ACCOUNT_FROZEN);
        assertThat(market.by(2, COOPERATIVE).run(freeze(2), new PostHold(hold, 1)))
                .isEqualTo(ACCOUNT_FROZEN);
        assertThat(market.by(3, BANK).run(freeze(3), new ReleaseHold(hold))).isEqualTo(ACCOUNT_FROZEN);
        market.by(3, BANK).settle(freeze(1), new ReleaseHold(hold));
    }

    @Test
    void whatIsHeldCountsTowardsOverflow() {
        HoldId own = market.by(FULL_ACCOUNT).place(new PlaceHold(FULL_ACCOUNT, 1, 500, 2, 3, PlaceHold.NEVER));
        HoldId incoming = market.by(0).place(new PlaceHold(0, FULL_ACCOUNT, 100, 2, 3, PlaceHold.NEVER));

        assertThat(market.by(1).run(new Transfer(1, FULL_ACCOUNT, 101))).isEqualTo(OVERFLOW);
        market.by(1).settle(new Transfer(1, FULL_ACCOUNT, 100));
        assertThat(market.by(2).run(new PostHold(incoming, 1))).isEqualTo(OVERFLOW);
        market.by(3).settle(new ReleaseHold(own));
    }

    @Test
    void holdCanBeUsedAtItsLastMillisecondAndGoesBackInTheNextBlock() {
        HoldId hold = place(600, market.now() + 2);
        TransactionKey placing = market.entries().getFirst().transaction();
        market.by(2).settle(new PostHold(hold, 100));

        assertThat(market.by(2).run(new PostHold(hold, 100))).isEqualTo(HOLD_EXPIRED);
        assertThat(market.entries())
                .singleElement()
                .extracting(Entry::kind, Entry::position, Entry::transaction, Entry::amount, Entry::balance)
                .containsExactly(Entry.Kind.EXPIRY, Entry.NO_POSITION, placing, 500L, 900L);
    }

    @Test
    void onlyActiveHoldsTakeRoomAndTheEarliestEndedOnesAreForgotten() {
        var tight = new Market(new RecordLimits(3, 2));
        PlaceHold lien = terms(1, PlaceHold.NEVER);
        HoldId first = tight.by(0).place(lien);
        HoldId second = tight.by(0, COOPERATIVE).place(lien);
        assertThat(tight.by(0, COOPERATIVE).run(lien)).isEqualTo(Outcome.REGISTER_FULL);
        tight.by(1).settle(new PlaceHold(1, 0, 1, 2, 3, PlaceHold.NEVER));

        tight.by(3).settle(new ReleaseHold(second));
        tight.by(2).settle(new PostHold(first, 1));
        tight.by(0).settle(terms(1, tight.now() + 3));
        assertThat(tight.by(3).run(new ReleaseHold(second))).isEqualTo(HOLD_SPENT);

        tight.runAt(tight.now() + 10, List.of());
        assertThat(tight.by(3).run(new ReleaseHold(second))).isEqualTo(UNKNOWN_HOLD);
        assertThat(tight.by(3).run(new ReleaseHold(first))).isEqualTo(HOLD_SPENT);
        tight.by(0, COOPERATIVE).settle(lien, lien);
    }

    @Test
    void oneBlockEndsOnlySoManyHoldsEarliestFirstAndTheRestCannotBeUsed() {
        long due = market.now() + 100;
        HoldId latest = place(600, due + 1);
        var many = new Operation[TransactionBody.MAX_OPERATIONS];
        Arrays.fill(many, new PlaceHold(FULL_ACCOUNT, 1, 1, 2, 3, due));
        market.run(Stream.generate(() -> market.by(FULL_ACCOUNT, BANK).sign(many))
                .limit(BlockExecution.MOST_SWEPT / many.length)
                .toArray(Transaction[]::new));

        assertThat(market.runAt(due + 2, List.of(market.by(2).sign(new PostHold(latest, 1)))))
                .containsExactly(HOLD_EXPIRED);
        assertThat(market.entries())
                .hasSize(BlockExecution.MOST_SWEPT)
                .map(entry -> HoldId.of(entry.transaction(), entry.step()))
                .isSorted();
        assertThat(market.hold(latest).state()).isEqualTo(Hold.State.ACTIVE);

        market.run();
        assertThat(market.hold(latest).state()).isEqualTo(Hold.State.EXPIRED);
    }

    private HoldId place(long amount, long expiresMillis) {
        return market.by(0).place(terms(amount, expiresMillis));
    }

    private static PlaceHold terms(long amount, long expiresMillis) {
        return new PlaceHold(0, 1, amount, 2, 3, expiresMillis);
    }
}
